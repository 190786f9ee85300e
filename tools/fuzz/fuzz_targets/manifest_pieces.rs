//! A piece that is cut from one manifest lists the same files in another, also under another folder.

#![no_main]

use trunkline_model::{ChangesetId, Mode, RepoPath, pack_content};
use trunkline_protocol::Manifest;
use trunkline_protocol::wire::{ManifestWriter, Wire};

fn push_files(writer: &mut ManifestWriter, prefix: &[u8], files: &[RepoPath]) {
    for path in files {
        let file = pack_content(path.as_bytes(), Mode::File).0;
        writer.push(&[prefix, path.as_bytes()].concat(), Some(file));
    }
}

// The first two lines are folders. The others are the files in each folder, and also its neighbours.
libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let [source, target, files] = Vec::from_iter(data.splitn(3, |byte| *byte == b'\n'))[..] else {
        return;
    };
    let length = source.len().min(target.len());
    let [Ok(source), Ok(target)] = [source, target].map(|path| RepoPath::new(&path[..length]))
    else {
        return;
    };
    let files = trunkline_fuzz::file_paths(files);
    if files.is_empty() || length == 0 {
        return;
    }
    let among_neighbours = |folder: &RepoPath, fill: &mut dyn FnMut(&mut ManifestWriter, &[u8])| {
        let neighbours = files.iter().filter(|path| !path.conflicts_with(folder)).cloned();
        let (before, after): (Vec<_>, Vec<_>) = neighbours.partition(|path| path < folder);
        let mut writer = ManifestWriter::default();
        push_files(&mut writer, b"", &before);
        fill(&mut writer, &[folder.as_bytes(), b"/"].concat());
        push_files(&mut writer, b"", &after);
        Manifest::decode(writer.finish(ChangesetId::ROOT, false)).unwrap().items
    };

    let mut piece = None;
    among_neighbours(&source, &mut |writer, prefix| {
        let start = writer.position();
        push_files(writer, prefix, &files);
        piece = Some(writer.piece([start, writer.position()], prefix.len()));
    });
    let piece = piece.unwrap();
    assert_eq!(
        among_neighbours(&target, &mut |writer, prefix| writer.push_piece(prefix, &piece)),
        among_neighbours(&target, &mut |writer, prefix| push_files(writer, prefix, &files)),
    );
});
