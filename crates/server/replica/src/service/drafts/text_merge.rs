//! Merges the text of one file for the server's rebase.
//!
//! Nobody reads the result before it lands under the author's name and on the old approvals. So the
//! merge is stricter than that of a working copy, and keeps one invariant.
//!
//! An *anchor* is a line that occurs once in the old base and once in the new base, and that the
//! edit keeps. The anchors and the ends of the file cut the old base into *passages*. **Each passage
//! that the edit changes has the same bytes between the same anchors in the new base, and these
//! passages are in the same order. The result replaces exactly those passages, as the edit did.**
//! A passage that already has the edit's result in the new base stays as it is.
//!
//! Each edit must also lie under the same [headers](super::outline) in both bases. If it lies
//! within a header, the rest of that header must be the same too.
//!
//! If approvals outlive the merge, each edit of the draft and of the trunk must also keep its whole
//! [context](super::paragraphs).

use std::collections::HashMap;
use std::hash::RandomState;
use std::ops::Range;

use gix_imara_diff::{Algorithm, Diff, InternedInput};
use gix_merge::blob::Resolution;
use gix_merge::blob::builtin_driver::text;

use super::outline::{HeaderEnds, Outline, indentation_of, lines};
use super::paragraphs::{Paragraphs, Reading};

/// Lines, each with its offset in one text.
type LineOffsets<'a> = HashMap<&'a [u8], usize>;
/// Passages, each with its offset in the text before the edit.
type Passages<'a> = Vec<(usize, Passage<'a>)>;

/// What becomes of a file's approvals if it merges. The results of checks count as approvals.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Approvals {
    Stay,
    Lapse,
}

/// Merges the ancestor, our text and their text. The result is `None` for a conflict, for a binary
/// file, and if it would break the invariant or one of the rules above.
pub(super) fn merge_texts(texts: [&[u8]; 3], approvals: Approvals) -> Option<Vec<u8>> {
    if texts.iter().any(|text| text.contains(&0)) {
        return None;
    }
    let [ancestor, ours, theirs] = texts;
    let (merged, our_passages) = merge_passages(texts)?;
    if !keeps_headers([ancestor, theirs], &our_passages) {
        return None;
    } else if approvals == Approvals::Lapse {
        return Some(merged);
    }
    // The draft must not put the trunk's edits under another header either.
    let (mirrored, their_passages) = merge_passages([ancestor, theirs, ours])?;
    let hasher = RandomState::new();
    let is_clean = mirrored == merged
        && [Reading::Plain, Reading::Code].into_iter().all(|reading| {
            let [old, our, their, new] =
                [ancestor, ours, theirs, &merged].map(|it| Paragraphs::new(it, reading, &hasher));
            keeps_contexts([&old, &our, &their, &new], theirs, &our_passages)
                && keeps_contexts([&old, &their, &our, &new], ours, &their_passages)
        });
    is_clean.then_some(merged)
}

/// Gives the merged text, and each passage that our edit changes with its offset in the ancestor.
fn merge_passages(texts: [&[u8]; 3]) -> Option<(Vec<u8>, Passages<'_>)> {
    let ([ancestor, ours, theirs], mut merged) = (texts, Vec::new());
    let mut input = InternedInput::default();
    let merge = text::Merge::new(&mut input, ours, ancestor, theirs, Algorithm::Myers);
    if merge.run(&mut merged, Default::default(), Default::default()) != Resolution::Complete {
        return None;
    }
    let (mut anchors, unique_in_ancestor) = (unique_lines(theirs), unique_lines(ancestor));
    anchors.retain(|line, _| unique_in_ancestor.contains_key(line));

    let (mut remaining, mut previous_end) = (Vec::new(), 0);
    let passages = changed_passages([ancestor, ours], &anchors, theirs.len());
    for (_, passage) in &passages {
        let found = theirs.get(passage.place.clone())?;
        if passage.place.start < previous_end || ![passage.before, passage.after].contains(&found) {
            return None;
        }
        previous_end = passage.place.end;
        if found == passage.before {
            remaining.push(passage);
        }
    }
    // The next rebase starts from the new diff, which may take a block's move for its neighbour's.
    let new_edit = changed_passages([theirs, &merged], &anchors, theirs.len());
    let is_same_edit = remaining.into_iter().eq(new_edit.iter().map(|(_, passage)| passage));
    is_same_edit.then_some((merged, passages))
}

/// Whether each edit has the same headers in both bases.
fn keeps_headers([ancestor, theirs]: [&[u8]; 2], passages: &[(usize, Passage)]) -> bool {
    let (hasher, mut edit_ends) = (RandomState::new(), Vec::new());
    let [mut old_outline, mut new_outline] = [ancestor, theirs].map(|it| Outline::new(it, &hasher));
    for (old_start, passage) in passages {
        let (offset, indentation) = passage.first_edit();
        let edits = passage.edits_from(offset);
        // An edited line can head a later one, together with lines from above the passage.
        if old_outline.headers_at(old_start + offset, indentation)
            != new_outline.headers_at(passage.place.start + offset, indentation)
            || (edits.iter())
                .any(|it| old_outline.headers_within(it).ne(new_outline.headers_within(it)))
        {
            return false;
        }
        let kept_bytes = passage.before.len() - offset - edits[0].len();
        let ends = [old_start + passage.before.len(), passage.place.end];
        let deepest = edits.into_iter().flat_map(lines).filter_map(indentation_of).max();
        let is_run_changed = (edits.iter())
            .any(|it| old_outline.header_ending_with(it) != new_outline.header_ending_with(it));
        edit_ends.extend(deepest.map(|deepest| EditEnd {
            offsets: ends.map(|end| end - kept_bytes),
            deepest,
            changed_run: is_run_changed.then_some(indentation),
        }));
    }
    let [mut old_ends, mut new_ends] = [ancestor, theirs].map(|it| HeaderEnds::new(it, &hasher));
    for EditEnd { offsets: [old_end, new_end], deepest, changed_run } in edit_ends.into_iter().rev()
    {
        if old_ends.beneath(old_end, deepest) != new_ends.beneath(new_end, deepest)
            || changed_run.is_some_and(|it| old_ends.is_in_header(it) || new_ends.is_in_header(it))
        {
            return false;
        }
    }
    true
}

/// Whether the removed lines have the same context in both bases, and the added lines in both
/// results. `passages` must come from the merge of these texts.
fn keeps_contexts(
    [ancestor, ours, theirs, merged]: [&Paragraphs; 4],
    their_text: &[u8],
    passages: &[(usize, Passage)],
) -> bool {
    // Where the previous passage ends in each text.
    let [mut old_end, mut our_end, mut their_end, mut merged_end] = [0; 4];
    passages.iter().all(|(old_start, passage)| {
        let our_start = our_end + (old_start - old_end);
        let merged_start = merged_end + (passage.place.start - their_end);
        (old_end, their_end) = (old_start + passage.before.len(), passage.place.end);
        [our_end, merged_end] = [our_start, merged_start].map(|it| it + passage.after.len());

        let (offset, _) = passage.first_edit();
        let [removed, added] = passage.edits_from(offset);
        let is_made_already = their_text[passage.place.clone()] == *passage.after;
        ours.contexts_of(added, our_start + offset)
            == merged.contexts_of(added, merged_start + offset)
            && (is_made_already
                || ancestor.contexts_of(removed, old_start + offset)
                    == theirs.contexts_of(removed, passage.place.start + offset))
    })
}

/// The end of an edit, for the comparison of what lies beneath it.
struct EditEnd {
    /// In the old base and in the new one.
    offsets: [usize; 2],
    /// The greatest indentation of the edit's lines.
    deepest: usize,
    /// The edit's indentation, if the bases differ in the equally indented lines that lead up to it.
    changed_run: Option<usize>,
}

/// The text between two neighbouring anchors.
#[derive(PartialEq)]
struct Passage<'a> {
    /// What lies between those anchors in the new base.
    place: Range<usize>,
    before: &'a [u8],
    after: &'a [u8],
}

impl<'a> Passage<'a> {
    /// The offset in the passage at which the edit begins, and its indentation there.
    fn first_edit(&self) -> (usize, usize) {
        let kept = lines(self.before).zip(lines(self.after)).take_while(|(old, new)| old == new);
        let offset = kept.map(|(line, _)| line.len()).sum();
        let sides =
            [self.before, self.after].map(|it| lines(&it[offset..]).find_map(indentation_of));
        (offset, sides.into_iter().flatten().max().unwrap_or(usize::MAX))
    }

    /// The lines from `offset` to the end of the edit, before and after it.
    fn edits_from(&self, offset: usize) -> [&'a [u8]; 2] {
        let sides = [self.before, self.after].map(|it| &it[offset..]);
        let [old, new] = sides.map(|it| lines(it).rev());
        let kept = old.zip(new).take_while(|(old, new)| old == new);
        let kept_bytes: usize = kept.map(|(line, _)| line.len()).sum();
        sides.map(|it| &it[..it.len() - kept_bytes])
    }
}

/// Blank lines are left out, because they say nothing about a place.
fn unique_lines(text: &[u8]) -> LineOffsets<'_> {
    let (mut offsets, mut offset) = (HashMap::new(), 0);
    for line in lines(text) {
        if !line.trim_ascii().is_empty() {
            offsets.entry(line).and_modify(|it| *it = None).or_insert(Some(offset));
        }
        offset += line.len();
    }
    offsets.into_iter().filter_map(|(line, offset)| Some((line, offset?))).collect()
}

/// Gives each passage with its offset in `before`. The offsets of `anchors` are those in the new
/// base, which has `new_base_bytes` bytes.
fn changed_passages<'a>(
    [before, after]: [&'a [u8]; 2],
    anchors: &LineOffsets,
    new_base_bytes: usize,
) -> Passages<'a> {
    let input = InternedInput::new(before, after);
    let diff = Diff::compute(Algorithm::Myers, &input);
    let kept_anchors = kept_lines(before, |number| diff.is_removed(number))
        .zip(kept_lines(after, |number| diff.is_added(number)))
        .filter_map(|((line, old), (_, new))| Some((line.len(), [old, new, *anchors.get(line)?])));
    let end_of_file = (0, [before.len(), after.len(), new_base_bytes]);

    let (mut passages, mut starts) = (Vec::new(), [0; 3]);
    for (anchor_bytes, ends) in kept_anchors.chain([end_of_file]) {
        let [old, new, place] = std::array::from_fn(|at| starts[at]..ends[at]);
        let passage = Passage { place, before: &before[old], after: &after[new] };
        if passage.before != passage.after {
            passages.push((starts[0], passage));
        }
        starts = ends.map(|end| end + anchor_bytes);
    }
    passages
}

/// The lines that a diff leaves alone, each with its offset.
fn kept_lines(
    text: &[u8],
    is_edited: impl Fn(u32) -> bool,
) -> impl Iterator<Item = (&[u8], usize)> {
    let mut end = 0;
    lines(text).zip(0..).filter_map(move |(line, number)| {
        end += line.len();
        (!is_edited(number)).then_some((line, end - line.len()))
    })
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Each line is one byte here. Lines may be blank, often repeated, or mostly unique.
    fn lines(count: Range<usize>) -> impl Strategy<Value = Vec<u8>> {
        vec(prop_oneof![1 => Just(b' '), 4 => b'0'..b'3', 4 => b'a'..=b'z'], count)
    }

    /// Where an edit starts, how many lines it removes, and which it adds.
    type Edit = (usize, usize, Vec<u8>);

    fn edits() -> impl Strategy<Value = Vec<Edit>> {
        vec((0..64_usize, 0..3_usize, lines(0..3)), 1..3)
    }

    fn edited(text: &[u8], edits: &[Edit]) -> Vec<u8> {
        let mut text = text.to_vec();
        for (start, removed, added) in edits {
            let start = start % (text.len() + 1);
            text.splice(start..text.len().min(start + removed), added.iter().copied());
        }
        text
    }

    /// Searches, without any diff, for passages that make the invariant true.
    fn keeps_invariant([old, ours, theirs, merged]: [&[u8]; 4], anchors: &[u8]) -> bool {
        if old == ours {
            return theirs == merged;
        }
        let is_anchor = |at: &usize| anchors.contains(&old[*at]);
        let shared = old.iter().zip(ours).take_while(|(old, ours)| old == ours).count();
        for top in (0..shared).filter(is_anchor) {
            let Some(place) = theirs.iter().position(|line| *line == old[top]) else { continue };
            for old_end in (top + 1..old.len()).filter(is_anchor) {
                for our_end in (top + 1..ours.len()).filter(|at| ours[*at] == old[old_end]) {
                    let (before, after) = (&old[top..=old_end], &ours[top..=our_end]);
                    let expected = [&theirs[..place], after].concat();
                    let found =
                        [before, after].into_iter().find(|it| theirs[place..].starts_with(it));
                    let Some(found) = found.filter(|_| merged.starts_with(&expected)) else {
                        continue;
                    };
                    let (theirs, merged) =
                        (&theirs[place + found.len() - 1..], &merged[expected.len() - 1..]);
                    if keeps_invariant([&old[old_end..], &ours[our_end..], theirs, merged], anchors)
                    {
                        return true;
                    }
                }
            }
        }
        false
    }

    fn merge_lines(texts: [&[u8]; 3]) -> Option<Vec<u8>> {
        let texts = texts.map(|text| Vec::from_iter(text.iter().flat_map(|line| [*line, b'\n'])));
        let merged = merge_texts(texts.each_ref().map(|text| &text[..]), Approvals::Lapse)?;
        Some(merged.into_iter().step_by(2).collect())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn a_merge_replaces_the_same_passages_between_the_same_anchors(
            old in lines(0..16),
            our_edits in edits(),
            their_edits in edits(),
            shares_an_edit: bool,
            rotation in prop_oneof![3 => Just(0), 1 => 0..16_usize],
        ) {
            let ours = edited(&old, &our_edits);
            let shared = &our_edits[..shares_an_edit.into()];
            let mut theirs = edited(&edited(&old, shared), &their_edits);
            let rotation = rotation.min(theirs.len());
            theirs.rotate_left(rotation);
            let Some(merged) = merge_lines([&old, &ours, &theirs]) else { return Ok(()) };

            let texts = [old, ours, theirs, merged].map(|text| [b"^", &text[..], b"$"].concat());
            let [old, _, theirs, _] = &texts;
            let is_unique = |line, text: &[u8]| text.iter().filter(|it| **it == line).count() == 1;
            let is_anchor = |line: &u8| is_unique(*line, old) && is_unique(*line, theirs);
            let anchors = Vec::from_iter(old.iter().copied().filter(is_anchor));
            prop_assert!(
                keeps_invariant(texts.each_ref().map(|text| &text[..]), &anchors),
                "{:?}",
                texts.each_ref().map(|text| String::from_utf8_lossy(text))
            );
        }
    }

    /// Whether a draft that removes the line `login` merges with a trunk that makes this replacement.
    fn merges_over(old: &str, [from, to]: [&str; 2]) -> bool {
        let ours = String::from_iter(old.split_inclusive('\n').filter(|it| it.trim() != "login"));
        assert!(old.contains(from));
        merge_texts([old, &ours, &old.replace(from, to)].map(str::as_bytes), Approvals::Lapse)
            .is_some()
    }

    #[test]
    fn an_edit_does_not_merge_under_other_headers() {
        let body = "  greet\n  open\n  login\n  show\n";
        for (above, trunk) in [
            ("help() {\n", ["  greet\n", "  greet\n}\nadmin() {\n"]),
            ("help() {\n", ["help", "admin"]),
            ("help()\n{\n", ["help", "admin"]),
            ("help()\n\n{\n", ["help", "admin"]),
            ("help(\n  user\n) {\n", ["help", "admin"]),
            ("@help\ndef page():\n", ["help", "admin"]),
            ("if help:\n  pass\nelse:\n", ["help", "admin"]),
            ("class Help:\n\n def page():\n", ["Help", "Admin"]),
        ] {
            assert!(!merges_over(&format!("{above}{body}"), trunk), "{above}");
        }
    }

    #[test]
    fn an_edit_of_a_header_and_its_body_does_not_merge_under_another_decorator() {
        let old = "home\n\n@help\n@cached\ndef page(user):\n  login\n  show\n";
        let ours = old.replace("(user):\n  login", "():");
        let merges = |from, to| {
            merge_texts([old, &ours, &old.replace(from, to)].map(str::as_bytes), Approvals::Lapse)
                .is_some()
        };
        assert_eq!([merges("help", "admin"), merges("home", "start")], [false, true]);
    }

    #[test]
    fn an_edit_of_a_decorator_does_not_merge_above_another_function() {
        for old in [
            "@cached\nlogin\n@timed\nhelp():\n  greet\n",
            "login\n@route(\n  path\n)\nhelp():\n  greet\n",
            "@route(\n  login\n  path\n)\nhelp():\n  greet\n",
            "class Pages:\n  login\n  @timed\n  help()\n\n  {\n    greet\n  }\n",
        ] {
            let old = format!("{old}\nhome():\n  index\n");
            assert!(!merges_over(&old, ["help", "admin"]), "{old}");
            assert!(!merges_over(&old, ["help", "admin():\n    erase\n\nhelp"]), "{old}");
            for trunk in [["greet", "wave"], ["home", "start"]] {
                assert!(merges_over(&old, trunk), "{old} {trunk:?}");
            }
        }
    }

    #[test]
    fn an_edit_of_a_header_does_not_merge_beneath_another_decorator() {
        for old in [
            "@help\n@cached\nlogin\npage():\n  greet\n",
            "@help\n@cached\nlogin\n@route(\n  path\n)\npage():\n  greet\n",
            "@help\n@cached\nlogin\n  greet\n",
            "class Pages:\n  @help\n  @cached\n  login\n  page():\n    greet\n",
        ] {
            let old = format!("home():\n  index\n\n{old}");
            assert!(!merges_over(&old, ["help", "admin"]), "{old}");
            assert!(merges_over(&old, ["home", "start"]), "{old}");
        }
        for old in ["home():\n  index\n\nlogin\npage():\n  greet\n", "home\nopen\nlogin\nshow\n"] {
            assert!(merges_over(old, ["home", "start"]), "{old}");
        }
    }

    #[test]
    fn an_edit_merges_over_changes_that_leave_its_headers_alone() {
        let old = "home() {\n  index\n}\n\nhelp() {\n  if new {\n    greet\n  }\n  open\n  login\n  show\n}\n";
        for trunk in [["home", "start"], ["index", "list"], ["new", "old"], ["greet", "wave"]] {
            assert!(merges_over(old, trunk), "{trunk:?}");
        }
    }

    /// Pages whose line `login` is tied to the word `help` by something other than indentation.
    const HELP_PAGES: [&str; 20] = [
        "[help]\ngreet = yes\nopen = yes\nlogin = yes\nshow = yes\n",
        "\u{feff}[help]\n\ngreet = [\n  1,\n]\n\n# Access.\n\nopen = yes\nlogin = yes\n",
        "[help]\nname = 1\n\nsteps = [\n  open,\n  login,\n]\n",
        "[[page]]\nname = 'help'\nopen = true\nlogin = true\n",
        "help\n====\n\nGreet.\n\nAsk for the login.\n",
        "help:\n- greet\n\n- open\n- login\n",
        "@login\n@timed\ndef help(): show()\n",
        "@route('/help')\n@timed\n@login\ndef page(): show()\n",
        "struct Pages {\n  #[login]\n  #[timed]\n  help: Page,\n}\n",
        "@login\n@timed\n\ndef help():\n  show()\n",
        "@login\n\n@route(\n  path,\n)\n\n\n# A page.\n\ndef help():\n  show()\n",
        "@route('/help')\n\ndef page():\n  greet()\n\n  open()\n  login()\n",
        "@login\n@route(\n  '/help',\n)\ndef page():\n  show()\n",
        "def page(\n  help,\n):\n  greet()\n\n  open()\n  login()\n",
        "class Pages:\n  @login\n  @timed\n# A page.\n  def help():\n    show()\n",
        "def help():\n  greet()\n\n# Access.\n\n  open()\n  login()\n",
        "void help() {\n  greet();\n\nretry:\n  open();\n  login();\n}\n",
        "void help()\n{\n  greet();\n\n#ifdef A\n  open();\n\n  login();\n#endif\n}\n",
        "#ifdef help\n\nvoid home() {\n  greet();\n}\n\nvoid page() {\n  login();\n}\n#endif\n",
        "namespace help {\n\nvoid home() {\n  greet();\n}\n\nvoid page() {\n  login();\n}\n}\n",
    ];

    /// Whether two edits merge and keep their approvals, with either of them as the draft.
    fn merges_approved(old: &str, [a, b]: [&str; 2]) -> [bool; 2] {
        assert!(old != a && old != b);
        [[old, a, b], [old, b, a]]
            .map(|it| merge_texts(it.map(str::as_bytes), Approvals::Stay).is_some())
    }

    fn without_login(text: &str) -> String {
        text.split_inclusive('\n').filter(|it| !it.contains("login")).collect()
    }

    #[test]
    fn approved_edits_of_a_header_and_of_what_it_heads_do_not_merge() {
        let mut merged = Vec::new();
        for old in HELP_PAGES.iter().flat_map(|it| [it.to_string(), it.replace('\n', "\r\n")]) {
            let (public, admin) = (without_login(&old), old.replace("help", "admin"));
            if merges_approved(&old, [&public, &admin]) != [false; 2]
                || merges_approved(&public, [&old, &without_login(&admin)]) != [false; 2]
            {
                merged.push(old);
            }
        }
        assert!(merged.is_empty(), "{merged:#?}");
    }

    #[test]
    fn a_comment_or_a_long_string_does_not_hide_a_header() {
        let texts = [
            "switch (page) {\n  case help: // A page.\n  greet();\n\n  open();\n  login();\n}\n",
            "void help() { /* A page. */\n  greet();\n\nretry:\n  open();\n  login();\n}\n",
            "void help() { // Steps:\n  greet();\n\nretry:\n  open();\n  login();\n}\n",
            "void help(s = \"a: #b\") {\n  text = \"\"\"\n}\n\"\"\";\n\nretry:\n  open();\n  login();\n}\n",
            "help: # A page.\n- greet\n\n- open\n- login\n",
            "def help():\n  text = \"\"\"\nOne\n\nTwo\n\"\"\"\n  open()\n  login()\n",
            "def help():\n  text = '''\nOne \"\"\"\n\nTwo'''\n  open()\n  login()\n",
        ];
        let merged = Vec::from_iter(texts.into_iter().filter(|old| {
            merges_approved(old, [&without_login(old), &old.replace("help", "admin")]) != [false; 2]
        }));
        assert!(merged.is_empty(), "{merged:#?}");
    }

    #[test]
    fn approved_edits_of_two_functions_with_comments_and_long_strings_merge() {
        for old in [
            "def help():\n  '''One.\n\n  Two.\n  '''\n\ndef page(): # A page.\n  open()\n  login()\n",
            "void help() { // A page.\n  greet();\n}\n\nvoid page() {\n  open();\n  login();\n}\n",
        ] {
            let edits = [&without_login(old)[..], &old.replace("help", "faq")];
            assert_eq!(merges_approved(old, edits), [true; 2], "{old}");
        }
    }

    #[test]
    fn an_approved_edit_does_not_merge_with_a_new_section_above_it() {
        let old =
            "home = yes\n\ngreet = yes\n\nindex = yes\n\nopen = yes\nlogin = yes\nshow = yes\n";
        for header in ["[admin]", "# Admin", "<Admin>", "admin:", "admin {", "Admin\n-----"] {
            for place in ["greet", "open"] {
                let split = old.replace(place, &format!("{header}\n{place}"));
                assert_eq!(
                    merges_approved(old, [&without_login(old), &split]),
                    [false; 2],
                    "{split}"
                );
            }
        }
    }

    #[test]
    fn approved_edits_of_other_functions_paragraphs_and_list_items_merge() {
        for old in [
            "[page]\nhelp = 1\n\n[other]\nopen = yes\nlogin = yes\n",
            "help = 1\nopen = 2\nlogin = 3\n",
            "import help\nimport os\n\ndef page():\n  open()\n  login()\n",
            "@route('/help')\ndef first():\n  greet()\n\n@timed\ndef page():\n  open()\n  login()\n",
            "class Pages:\n  def help():\n    greet()\n\n  def page():\n    open()\n    login()\n",
            "/// The help.\n#[test]\nfn help() {\n  greet();\n}\n\nfn page() {\n  open();\n  login();\n}\n",
            "fn page() {\n  open();\n  login();\n  show();\n\n  greet();\n  help();\n}\n",
        ] {
            let edits = [without_login(old), old.replace("help", "faq")];
            assert_eq!(
                merges_approved(old, edits.each_ref().map(String::as_str)),
                [true; 2],
                "{old}"
            );
        }
    }

    #[test]
    fn an_approved_edit_merges_with_a_new_paragraph_beside_it() {
        let old = "/// A page.\nfn page() {\n  login();\n  show();\n}\n";
        for new in
            [format!("use pages;\n\n{old}"), format!("{old}\nfn help() {{\n  greet();\n}}\n")]
        {
            assert_eq!(merges_approved(old, [&without_login(old), &new]), [true; 2], "{new}");
        }
        let (renamed, new) = (old.replace("page()", "start()"), format!("use pages;\n\n{old}"));
        assert!(merges_approved(old, [&renamed, &new])[0]);
    }

    #[test]
    fn edits_with_one_unique_line_between_them_merge() {
        assert_eq!(merge_lines([b"0a0b0c", b"1a0b0c", b"0a1b0c"]).unwrap(), b"1a1b0c");
        assert_eq!(merge_lines([b"0a0b0c", b"1a0b0c1", b"1a1b0c"]).unwrap(), b"1a1b0c1");
    }
}
