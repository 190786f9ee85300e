use trunkline_model::RepoPath;
use trunkline_protocol::SearchQuery;

use super::*;

fn may_match(grep: &Grep, mut file: &[u8]) -> bool {
    let (mut grams, RequiredGrams { trigrams, word_parts }) =
        (FileGrams::default(), grep.required());
    grams.read(&mut file, 100_000).unwrap();
    trigrams.is_met(&|trigram| grams.trigrams().contains(&trigram))
        && passes_word_filter(word_parts, grams.word_filter())
}

#[test]
fn grams_keep_each_file_that_matches_and_rule_out_a_similar_one() {
    let cases: [(&str, &[u8], &str); 12] = [
        ("(?x) nee dle # a comment", b"a needle", "nee dle"),
        ("needle", b"a needle", "need\nle"),
        ("needle", b"\xef\xbb\xbfneedle", "noodle"),
        ("abc", b"\xff\xfea\0b\0c\0", "ab\0c"),
        ("(?i)task", "TA\u{17f}\u{212a}".as_bytes(), "tusk"),
        ("(?i)σοφός", "ΣΟΦΌΣ".as_bytes(), "σοφία"),
        ("colou?r", b"color", "colon"),
        ("get_(user|group)s", b"get_groups", "get_group"),
        ("get_groups", b"get_groups", "get_ t_gr groups"),
        (r"x(ab)+y\w+end", b"xababy_end", "xababy_en"),
        (r"(?-u)a\xffb[01]", b"a\xffb1", "ab1"),
        (r"foo\b-bar|^zip$", b"zip", "foo bar"),
    ];
    for (pattern, matching, other) in cases {
        let grep = Grep::new(&SearchQuery::new(pattern)).unwrap();
        assert!(grep.scan(&RepoPath::root(), &mut &*matching, LineWindow::ALL).unwrap().is_found);
        assert!(may_match(&grep, matching) && !may_match(&grep, other.as_bytes()), "{pattern}");
    }
}

#[test]
fn a_file_is_searchable_unless_its_first_buffer_is_binary() {
    assert!(!Grep::is_searchable(&mut &b"\x7fELF\n\0"[..]).unwrap());
    let late_nul = ["a line\n".repeat(20_000).as_bytes(), b"\0"].concat();
    assert!(Grep::is_searchable(&mut &late_nul[..]).unwrap());
}

#[test]
fn wrong_and_oversized_queries_are_refused() {
    let deep = format!("{}a{}", "(".repeat(5000), ")".repeat(5000));
    for pattern in ["(", "a)(b", "a\nb", r"\x00", r"(\w{100}){100}", &"a".repeat(20_000), &deep] {
        let error = Grep::new(&SearchQuery::new(pattern)).err().unwrap();
        assert!(error.message.starts_with("the pattern"), "{error}");
    }
    assert!(Grep::new(&SearchQuery { globs: vec!["{a".into()], ..SearchQuery::new("a") }).is_err());
}

#[test]
fn a_search_can_be_ended_inside_one_long_line() {
    let (grep, line) = (Grep::new(&SearchQuery::new("a[ab]{300}c")).unwrap(), "ab".repeat(1 << 20));
    let checks = std::cell::Cell::new(0);
    // The whole line takes fewer than ten reads.
    let check = || match checks.replace(checks.get() + 1) {
        ..50 => Ok(()),
        _ => Err(std::io::Error::other("too slow")),
    };
    let mut file = grep.interruptible(line.as_bytes(), check);
    assert_eq!(
        grep.scan(&RepoPath::root(), &mut file, LineWindow::ALL).unwrap_err().to_string(),
        "too slow"
    );
}

#[test]
fn a_line_that_outgrows_its_memory_is_told_from_other_failures() {
    let (grep, line) = (Grep::new(&SearchQuery::new("b")).unwrap(), "a".repeat(200_000) + "b\n");
    let scan = |mut file: &[u8], bytes_max| {
        grep.scan_short_lines(&RepoPath::root(), &mut file, LineWindow::ALL, bytes_max)
    };
    assert_eq!(scan(line.as_bytes(), 100_000).unwrap_err().kind(), std::io::ErrorKind::OutOfMemory);
    assert_eq!(scan(line.repeat(5).as_bytes(), 300_000).unwrap().lines.len(), 5);
}
