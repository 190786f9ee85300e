//! Which files of a segment have which trigrams. This is all that knows of `tantivy`.
//!
//! The lists are kept in memory and never mapped from the disk. `tantivy` compares no checksum while it
//! searches, so a damaged file would hide matches or crash the node.

use std::path::Path;

use minicbor::bytes::ByteVec;
use tantivy::directory::RamDirectory;
use tantivy::query::{AllQuery, BooleanQuery, EnableScoring, Query, TermQuery, Weight};
use tantivy::schema::{Field, IndexRecordOption, NumericOptions, Schema};
use tantivy::{
    Directory, Index, Result, SegmentReader, SingleSegmentIndexWriter, TantivyDocument,
    TantivyError, Term,
};
use trunkline_grep::{Trigram, TrigramQuery};

const TRIGRAM_FIELD: Field = Field::from_field_id(0);
/// This only sets the first size of the writer's table, which grows as needed.
const WRITER_MEMORY_BYTES: usize = 4 << 20;

/// The files of a `tantivy` index, each with its name.
pub(super) type TrigramFiles = Vec<(String, ByteVec)>;

fn schema() -> Schema {
    let mut schema = Schema::builder();
    assert_eq!(
        schema.add_u64_field("trigram", NumericOptions::default().set_indexed()),
        TRIGRAM_FIELD
    );
    schema.build()
}

/// Numbers the files from 0, in the order in which they are added.
pub(super) struct TrigramWriter {
    folder: RamDirectory,
    writer: SingleSegmentIndexWriter,
}

impl TrigramWriter {
    pub(super) fn new() -> Result<Self> {
        let (folder, builder) = (RamDirectory::create(), Index::builder().schema(schema()));
        let writer = builder.single_segment_index_writer(folder.clone(), WRITER_MEMORY_BYTES)?;
        Ok(TrigramWriter { folder, writer })
    }

    pub(super) fn add_file(&mut self, trigrams: impl Iterator<Item = Trigram>) -> Result<()> {
        let mut document = TantivyDocument::new();
        trigrams.for_each(|trigram| document.add_u64(TRIGRAM_FIELD, trigram.0.into()));
        self.writer.add_document(document)
    }

    pub(super) fn finish(self) -> Result<TrigramFiles> {
        let names = self.writer.finalize()?.directory().list_managed_files();
        let read =
            |name: &Path| Ok((name.display().to_string(), self.folder.atomic_read(name)?.into()));
        names.iter().map(|name| read(name)).collect()
    }
}

pub(super) struct TrigramLists(SegmentReader);

impl TrigramLists {
    pub(super) fn open(files: TrigramFiles) -> Result<Self> {
        let folder = RamDirectory::create();
        for (name, bytes) in files {
            folder.atomic_write(Path::new(&name), &bytes)?;
        }
        match &Index::open(folder)?.searchable_segments()?[..] {
            [only] => SegmentReader::open(only).map(TrigramLists),
            _ => Err(TantivyError::InternalError("it must have one segment".into())),
        }
    }
}

/// A condition on trigrams, prepared for all segments.
pub(super) struct TrigramLookup(Box<dyn Weight>);

impl TrigramLookup {
    pub(super) fn new(required: &TrigramQuery) -> Result<Self> {
        translate(required).weight(EnableScoring::disabled_from_schema(&schema())).map(Self)
    }

    /// The numbers of the files that meet the condition, in order.
    pub(super) fn find(&self, lists: &TrigramLists) -> Result<Vec<u32>> {
        let mut found = Vec::new();
        self.0.for_each_no_score(&lists.0, &mut |numbers| found.extend(numbers))?;
        Ok(found)
    }
}

fn translate(required: &TrigramQuery) -> Box<dyn Query> {
    match required {
        TrigramQuery::Anything => Box::new(AllQuery),
        TrigramQuery::Has(trigram) => {
            let term = Term::from_field_u64(TRIGRAM_FIELD, trigram.0.into());
            Box::new(TermQuery::new(term, IndexRecordOption::Basic))
        }
        TrigramQuery::AllOf(parts) => {
            Box::new(BooleanQuery::intersection(parts.iter().map(translate).collect()))
        }
        TrigramQuery::OneOf(parts) => {
            Box::new(BooleanQuery::union(parts.iter().map(translate).collect()))
        }
    }
}
