//! Which files of a segment have which trigrams. This is all that knows of `tantivy`.
//!
//! The lists are kept in memory and never mapped from the disk. `tantivy` compares no checksum while it
//! searches, so a damaged file would hide matches or crash the node.

use std::path::Path;

use itertools::Itertools;
use minicbor::bytes::ByteVec;
use tantivy::directory::RamDirectory;
use tantivy::index::SegmentComponent;
use tantivy::postings::InvertedIndexSerializer;
use tantivy::query::{AllQuery, BooleanQuery, EnableScoring, Query, TermQuery, Weight};
use tantivy::schema::{Field, IndexRecordOption, NumericOptions, Schema};
use tantivy::{
    Directory, Index, Result, Segment, SegmentReader, TantivyDocument, TantivyError, Term,
};
use trunkline_grep::{Gram, GramQuery};

const TRIGRAM_FIELD: Field = Field::from_field_id(0);
/// This only sets the first size of the writer's table, which stays empty.
const WRITER_MEMORY_BYTES: usize = 1 << 20;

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
#[derive(Default)]
pub(super) struct TrigramWriter {
    file_count: u32,
    holders: foldhash::HashMap<Gram, Vec<u32>>,
}

impl TrigramWriter {
    pub(super) fn add_file(&mut self, trigrams: &[Gram]) {
        for trigram in trigrams {
            self.holders.entry(*trigram).or_default().push(self.file_count);
        }
        self.file_count += 1;
    }

    /// `tantivy` indexes empty documents, and its lists are then replaced by those collected here. Its own
    /// collecting, which suits terms of any length, would take most of the time of a build.
    pub(super) fn finish(self) -> Result<TrigramFiles> {
        let (folder, builder) = (RamDirectory::create(), Index::builder().schema(schema()));
        let mut writer =
            builder.single_segment_index_writer(folder.clone(), WRITER_MEMORY_BYTES)?;
        (0..self.file_count).try_for_each(|_| writer.add_document(TantivyDocument::new()))?;
        let index = writer.finalize()?;
        let segment = only_segment(&index)?;
        for part in
            [SegmentComponent::Terms, SegmentComponent::Postings, SegmentComponent::Positions]
        {
            folder.delete(&segment.relative_path(part)).map_err(std::io::Error::other)?;
        }
        let mut serializer = InvertedIndexSerializer::open(&segment)?;
        let entry_count = self.holders.values().map(|files| files.len() as u64).sum();
        let mut lists = serializer.new_field(TRIGRAM_FIELD, entry_count, None)?;
        for (trigram, files) in self.holders.into_iter().sorted_by_key(|(trigram, _)| *trigram) {
            lists.new_term(term(trigram).serialized_value_bytes(), files.len() as u32, false)?;
            files.into_iter().for_each(|file| lists.write_doc(file, 0, &[]));
            lists.close_term()?;
        }
        lists.close()?;
        serializer.close()?;
        let read = |name: &Path| Ok((name.display().to_string(), folder.atomic_read(name)?.into()));
        index.directory().list_managed_files().iter().map(|name| read(name)).collect()
    }
}

fn only_segment(index: &Index) -> Result<Segment> {
    let not_one = |_| TantivyError::InternalError("it must have one segment".into());
    index.searchable_segments()?.into_iter().exactly_one().map_err(not_one)
}

fn term(trigram: Gram) -> Term {
    Term::from_field_u64(TRIGRAM_FIELD, trigram.0)
}

pub(super) struct TrigramLists(SegmentReader);

impl TrigramLists {
    pub(super) fn open(files: TrigramFiles) -> Result<Self> {
        let folder = RamDirectory::create();
        for (name, bytes) in files {
            folder.atomic_write(Path::new(&name), &bytes)?;
        }
        SegmentReader::open(&only_segment(&Index::open(folder)?)?).map(TrigramLists)
    }
}

/// A condition on trigrams, prepared for all segments.
pub(super) struct TrigramLookup(Box<dyn Weight>);

impl TrigramLookup {
    pub(super) fn new(required: &GramQuery) -> Result<Self> {
        translate(required).weight(EnableScoring::disabled_from_schema(&schema())).map(Self)
    }

    /// The numbers of the files that meet the condition, in order.
    pub(super) fn find(&self, lists: &TrigramLists) -> Result<Vec<u32>> {
        let mut found = Vec::new();
        self.0.for_each_no_score(&lists.0, &mut |numbers| found.extend(numbers))?;
        Ok(found)
    }
}

fn translate(required: &GramQuery) -> Box<dyn Query> {
    match required {
        GramQuery::Anything => Box::new(AllQuery),
        GramQuery::Has(trigram) => {
            Box::new(TermQuery::new(term(*trigram), IndexRecordOption::Basic))
        }
        GramQuery::AllOf(parts) => {
            Box::new(BooleanQuery::intersection(parts.iter().map(translate).collect()))
        }
        GramQuery::OneOf(parts) => {
            Box::new(BooleanQuery::union(parts.iter().map(translate).collect()))
        }
    }
}
