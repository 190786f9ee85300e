//! Which URLs `git fsck` accepts for a submodule.

/// Git hands URLs with these schemes to curl, and to credential helpers.
const CURL_SCHEMES: [&[u8]; 4] = [b"http", b"https", b"ftp", b"ftps"];

pub(super) fn is_safe(url: &[u8]) -> bool {
    if url.starts_with(b"-") {
        return false;
    }
    let (rest, climbs) = without_leading_dots(url);
    if rest.len() < url.len() || url.starts_with(b"git://") {
        // After enough `../`, such a rest would replace the host of the parent repository's URL.
        return !(has_newline(url) || climbs && matches!(rest, [b':' | b'/', ..]));
    }
    let for_curl = CURL_SCHEMES.iter().find_map(|scheme| match url.strip_prefix(*scheme)? {
        [b':', b':', inner @ ..] => Some(inner),
        [b':', b'/', b'/', ..] => Some(url),
        _ => None,
    });
    for_curl.is_none_or(|url| !has_newline(url) && is_well_formed(url))
}

/// Strips every leading `./` and `../`, and tells whether there was a `../`.
fn without_leading_dots(mut url: &[u8]) -> (&[u8], bool) {
    let mut climbs = false;
    loop {
        match url {
            [b'.', b'/' | b'\\', rest @ ..] => url = rest,
            [b'.', b'.', b'/' | b'\\', rest @ ..] => (url, climbs) = (rest, true),
            _ => return (url, climbs),
        }
    }
}

fn has_newline(url: &[u8]) -> bool {
    url.contains(&b'\n') || url.windows(3).any(|it| it.eq_ignore_ascii_case(b"%0a"))
}

/// Cuts before the first of these bytes, or else at the end.
fn split_before<'a>(bytes: &'a [u8], ends: &[u8]) -> (&'a [u8], &'a [u8]) {
    bytes.split_at(bytes.iter().take_while(|byte| !ends.contains(byte)).count())
}

fn is_well_formed(url: &[u8]) -> bool {
    let (scheme, rest) = split_before(url, b":");
    let Some(rest) = rest.strip_prefix(b"://") else { return false };
    let (authority, rest) = split_before(rest, b"/?#");
    let host_and_port = split_before(authority, b"@").1.get(1..).unwrap_or(authority);
    let is_escape =
        |after: &[u8]| after.get(..2).is_some_and(|it| it.iter().all(u8::is_ascii_hexdigit));
    scheme.first().is_some_and(u8::is_ascii_alphabetic)
        && scheme.iter().all(|byte| byte.is_ascii_alphanumeric() || b"+.-".contains(byte))
        && is_host_and_port(host_and_port)
        && url.split(|byte| *byte == b'%').skip(1).all(is_escape)
        && stays_below_root(split_before(rest, b"?#").0)
}

fn is_host_and_port(text: &[u8]) -> bool {
    let is_port = |digits: &[u8]| {
        let number = str::from_utf8(digits).ok().and_then(|digits| digits.parse::<u16>().ok());
        digits.is_empty() || number.is_some_and(|number| number > 0)
    };
    // The colons of an IPv6 address come before its closing bracket.
    let last_mark = text.iter().rposition(|byte| matches!(byte, b':' | b']'));
    text.first().is_some_and(|first| *first != b':')
        && text.iter().all(|byte| byte.is_ascii_alphanumeric() || b".-_[:]".contains(byte))
        && last_mark.is_none_or(|at| text[at] == b']' || is_port(&text[at + 1..]))
}

fn stays_below_root(path: &[u8]) -> bool {
    let path = String::from_utf8_lossy(path).to_ascii_lowercase().replace("%2e", ".");
    let step = |depth: usize, element| match element {
        "." => Some(depth),
        ".." => depth.checked_sub(1),
        _ => Some(depth + 1),
    };
    path.split('/').skip(1).try_fold(0, step).is_some()
}
