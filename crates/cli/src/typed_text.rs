//! Text files that people write by hand, in whatever form their editor saves them.

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The lines of such a file, without a byte-order mark and without their ends, be those LF, CRLF or
/// CR. Fails for UTF-16, which has a zero byte in each ASCII character.
pub fn lines(bytes: &[u8]) -> Result<impl Iterator<Item = &[u8]>, &'static str> {
    if bytes.contains(&0) {
        return Err("it holds zero bytes, as UTF-16 does; save it as UTF-8");
    }
    let lines = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes).split(|&byte| byte == b'\n');
    let lines = lines.map(|line| line.strip_suffix(b"\r").unwrap_or(line));
    Ok(lines.flat_map(|line| line.split(|&byte| byte == b'\r')))
}
