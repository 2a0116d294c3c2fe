package io.evenkeel.placement.counts;

import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.WordKeys;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** A segment's field whose terms are placement words, and how each term becomes its word. */
record FieldWords(TermField terms, BytesRef prefix, int space) {
  /** Those of the segment itself, without its nested objects'. */
  static List<FieldWords> in(Segment segment, Schema schema) {
    var found = new ArrayList<FieldWords>();
    segment
        .termFields()
        .forEach(
            (name, terms) -> {
              String prefix = schema.wordPrefix(name);
              if (prefix != null) {
                found.add(new FieldWords(terms, new BytesRef(prefix), schema.wordSpace()));
              }
            });
    return found;
  }

  /** The word lies at the start of the buffer, until that is used again. */
  BytesRef spell(BytesRef term, BytesRefBuilder buffer) {
    buffer.copyBytes(prefix);
    buffer.append(term);
    return buffer.get();
  }

  /** What {@link Schema#keyOf} gives for the term's word. */
  long keyOf(BytesRef term, BytesRefBuilder buffer) {
    BytesRef word = spell(term, buffer);
    return WordKeys.of(space, Hashes.of(word.bytes, 0, word.length));
  }
}
