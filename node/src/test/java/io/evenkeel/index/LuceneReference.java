package io.evenkeel.index;

import io.evenkeel.query.lucene.ReferenceQueries;
import io.evenkeel.query.plan.Node;
import io.evenkeel.schema.LuceneFields;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Weight;
import org.apache.lucene.store.ByteBuffersDirectory;

/** Some listings in a real Lucene index, which shares no code with the kernel's. */
public final class LuceneReference {
  private final List<String> ids = new ArrayList<>();
  private final IndexSearcher searcher;

  public LuceneReference(Schema schema, Iterable<Listing> listings) {
    // This policy merges only neighbours, so documents stay in the order of the ids.
    var config =
        new IndexWriterConfig(LuceneFields.ANALYZER)
            .setRAMBufferSizeMB(128)
            .setMergePolicy(new LogDocMergePolicy());
    try (var writer = new IndexWriter(new ByteBuffersDirectory(), config)) {
      for (Listing listing : listings) {
        ids.add(listing.id());
        writer.addDocument(LuceneFields.of(schema, listing.id(), listing.source()));
      }
      searcher = new IndexSearcher(DirectoryReader.open(writer));
      searcher.setQueryCache(null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public IndexReader reader() {
    return searcher.getIndexReader();
  }

  /** The score of each listing that matches, by id. */
  public Map<String, Float> scores(Node query) {
    Map<String, Float> scores = new HashMap<>();
    try {
      Weight weight =
          searcher.createWeight(ReferenceQueries.of(query, searcher), ScoreMode.COMPLETE, 1);
      for (LeafReaderContext leaf : searcher.getLeafContexts()) {
        Scorer scorer = weight.scorer(leaf);
        DocIdSetIterator each = scorer == null ? DocIdSetIterator.empty() : scorer.iterator();
        while (each.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
          scores.put(ids.get(leaf.docBase + each.docID()), scorer.score());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return scores;
  }
}
