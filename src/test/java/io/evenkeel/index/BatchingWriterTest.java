package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.batch.BatchingWriter;
import io.evenkeel.index.lucene.ListingFields;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class BatchingWriterTest {
  private static final Schema SCHEMA =
      Schema.parse(
          Schema.define(
              """
              {"settings": {"analysis": {
                 "filter": {"same": {"type": "synonym", "synonyms": ["w1, one"]}},
                 "analyzer": {"odd": {"tokenizer": "whitespace", "filter": ["same", "stop"]}}}},
               "mappings": {"properties": {
                 "title": {"type": "text"}, "body": {"type": "text", "analyzer": "odd"},
                 "kind": {"type": "keyword"}}}}
              """
                  .getBytes(UTF_8)));

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void batchesHoldExactlyWhatLuceneWouldHaveIndexed(long seed) throws IOException {
    var random = new Random(seed);
    try (IndexWriter plain = writer();
        IndexWriter batched = writer()) {
      var batching = new BatchingWriter(batched, 1 << (18 + random.nextInt(4)));
      for (int i = 1; i <= 4_000; i++) {
        String id = "id" + random.nextInt(1_500);
        Term key = ListingFields.idTerm(id);
        var listing = new Listing(1, i, id, source(random), 1, false, i, 1, 1, Owner.of(0));
        if (random.nextInt(8) == 0) {
          plain.deleteDocuments(key);
          batching.remove(key);
        } else {
          plain.updateDocument(key, ListingFields.of(SCHEMA, 0, listing));
          batching.remove(key);
          batching.add(ListingFields.of(SCHEMA, 0, listing));
        }
        if (i % 800 == 0) {
          batching.flush();
        }
      }

      assertThat(contents(batched)).isEqualTo(contents(plain));
      batched.commit();
      batched.rollback();
      try (var check = new CheckIndex(batched.getDirectory())) {
        assertThat(check.checkIndex().clean).isTrue();
      }
    }
  }

  private static IndexWriter writer() throws IOException {
    return new IndexWriter(
        new ByteBuffersDirectory(), new IndexWriterConfig(LuceneLayout.ANALYZER));
  }

  private static byte[] source(Random random) {
    return "{\"title\":%s,\"body\":%s,\"kind\":\"%s\"}"
        .formatted(texts(random), texts(random), Sample.keyword(random))
        .getBytes(UTF_8);
  }

  private static List<String> texts(Random random) {
    return Sample.some(
        random.nextInt(3),
        () -> '"' + String.join(" ", Sample.some(random.nextInt(30), () -> word(random))) + '"');
  }

  private static String word(Random random) {
    return switch (random.nextInt(6)) {
      case 0 -> "the";
      case 1 -> "administration".substring(0, 5 + random.nextInt(10)) + random.nextInt(200);
      case 2 -> "é".repeat(1 + random.nextInt(8));
      default -> Sample.word(random);
    };
  }

  /** By id, each live document's terms, positions and norms. */
  private static Map<String, List<String>> contents(IndexWriter writer) throws IOException {
    Map<String, List<String>> byId = new TreeMap<>();
    try (DirectoryReader reader = DirectoryReader.open(writer)) {
      for (LeafReaderContext leaf : reader.leaves()) {
        LeafReader segment = leaf.reader();
        List<List<String>> byDoc = Sample.some(segment.maxDoc(), ArrayList::new);
        for (String field : List.of("title", "body", "kind")) {
          describe(segment, field, byDoc);
        }
        SortedDocValues ids = DocValues.getSorted(segment, ListingFields.ID);
        for (int doc = ids.nextDoc(); doc != NO_MORE_DOCS; doc = ids.nextDoc()) {
          if (segment.getLiveDocs() == null || segment.getLiveDocs().get(doc)) {
            assertThat(byId.put(ids.lookupOrd(ids.ordValue()).utf8ToString(), byDoc.get(doc)))
                .isNull();
          }
        }
      }
    }
    return byId;
  }

  private static void describe(LeafReader segment, String field, List<List<String>> byDoc)
      throws IOException {
    for (TermsEnum terms = Terms.getTerms(segment, field).iterator(); terms.next() != null; ) {
      PostingsEnum docs = terms.postings(null, PostingsEnum.POSITIONS);
      while (docs.nextDoc() != NO_MORE_DOCS) {
        for (int left = docs.freq(); left > 0; left--) {
          byDoc.get(docs.docID()).add(terms.term().utf8ToString() + "@" + docs.nextPosition());
        }
      }
    }
    NumericDocValues norms = segment.getNormValues(field);
    while (norms != null && norms.nextDoc() != NO_MORE_DOCS) {
      byDoc.get(norms.docID()).add(field + " norm " + norms.longValue());
    }
  }
}
