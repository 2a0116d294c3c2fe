package io.evenkeel.schema;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import io.evenkeel.wire.Hashes;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** Collects a listing's distinct placement words. */
final class WordCollector implements ValueSink {
  private static final int USUAL_WORDS = 400;

  private final LongHashSet seen = new LongHashSet(USUAL_WORDS);
  private final LongArrayList hashes = new LongArrayList(USUAL_WORDS);
  private final boolean spelled;
  private final BytesRefBuilder spellings = new BytesRefBuilder();
  private final IntArrayList ends = new IntArrayList();

  private WordCollector(boolean spelled) {
    this.spelled = spelled;
  }

  static WordCollector ofHashes() {
    return new WordCollector(false);
  }

  static WordCollector ofWords() {
    var collector = new WordCollector(true);
    collector.spellings.grow(8 * USUAL_WORDS);
    collector.ends.ensureCapacity(USUAL_WORDS);
    return collector;
  }

  /** Only for a collector {@linkplain #ofWords of words}. */
  PlacementWords words() {
    return new PlacementWords(hashes(), spellings.bytes(), ends.buffer);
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
      if (spelled) {
        spellings.append(word);
        ends.add(spellings.length());
      }
    }
  }
}
