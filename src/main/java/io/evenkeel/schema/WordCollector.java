package io.evenkeel.schema;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import io.evenkeel.wire.Hashes;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Collects a listing's distinct placement words. */
final class WordCollector implements ValueSink {
  private final LongHashSet seen = new LongHashSet(400);
  private final LongArrayList hashes = new LongArrayList(400);
  private final @Nullable WordSink sink;

  WordCollector(@Nullable WordSink sink) {
    this.sink = sink;
  }

  /** The words' hashes, in order of first appearance. */
  long[] hashes() {
    return hashes.toArray();
  }

  @Override
  public void text(String field, Analyzer analyzer, String text) {
    Tokens.forEach(analyzer, text, this::add);
  }

  @Override
  public void term(String field, FieldType.Exact type, String term) {
    if (type instanceof FieldType.Keyword) {
      add(new BytesRef(field + "=" + term));
    }
  }

  private void add(BytesRef word) {
    long hash = Hashes.of(word.bytes, word.offset, word.length);
    if (seen.add(hash)) {
      hashes.add(hash);
      if (sink != null) {
        sink.accept(hash, word);
      }
    }
  }
}
