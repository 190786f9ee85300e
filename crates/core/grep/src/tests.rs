use trunkline_model::RepoPath;
use trunkline_protocol::SearchQuery;

use super::*;

fn is_met(query: &TrigramQuery, file: &TrigramSet) -> bool {
    match query {
        TrigramQuery::Anything => true,
        TrigramQuery::Has(wanted) => file.iter().any(|trigram| trigram == *wanted),
        TrigramQuery::AllOf(parts) => parts.iter().all(|part| is_met(part, file)),
        TrigramQuery::OneOf(parts) => parts.iter().any(|part| is_met(part, file)),
    }
}

#[test]
fn trigrams_keep_each_file_that_matches_and_rule_out_a_similar_one() {
    let cases: [(&str, &[u8], &str); 10] = [
        ("needle", b"a needle", "need\nle"),
        ("needle", b"\xef\xbb\xbfneedle", "noodle"),
        ("abc", b"\xff\xfea\0b\0c\0", "ab\0c"),
        ("(?i)task", "TA\u{17f}\u{212a}".as_bytes(), "tusk"),
        ("(?i)σοφός", "ΣΟΦΌΣ".as_bytes(), "σοφία"),
        ("colou?r", b"color", "colon"),
        ("get_(user|group)s", b"get_groups", "get_group"),
        (r"x(ab)+y\w+end", b"xababy_end", "xababy_en"),
        (r"(?-u)a\xffb[01]", b"a\xffb1", "ab1"),
        (r"foo\b-bar|^zip$", b"zip", "foo bar"),
    ];
    let mut set = TrigramSet::default();
    for (pattern, matching, other) in cases {
        let grep = Grep::new(&SearchQuery::new(pattern)).unwrap();
        assert!(grep.scan(&RepoPath::root(), &mut &*matching, LineWindow::ALL).unwrap().is_found);
        set.read(&mut &*matching).unwrap();
        assert!(is_met(grep.required_trigrams(), &set), "{pattern}");
        set.read(&mut other.as_bytes()).unwrap();
        assert!(!is_met(grep.required_trigrams(), &set), "{pattern}");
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
    for pattern in ["(", "a\nb", r"\x00", r"(\w{100}){100}", &"a".repeat(20_000), &deep] {
        let error = Grep::new(&SearchQuery::new(pattern)).err().unwrap();
        assert!(error.message.starts_with("the pattern"), "{error}");
    }
    assert!(Grep::new(&SearchQuery { globs: vec!["{a".into()], ..SearchQuery::new("a") }).is_err());
}
