package io.evenkeel.index.base;

import com.carrotsearch.hppc.IntIntHashMap;
import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.Identity;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.TokenBuffer;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.schema.FieldTokens;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Reads back all that was indexed in a slot, so that it can go to another with no analysis. */
public final class SlotContents {
  private static final int MOST_TOKENS = 16_000;

  private int tokenCount;
  private final TokenBuffer tokenBuffer = new TokenBuffer();
  private final BytesRefBuilder termBuffer = new BytesRefBuilder();

  private SlotContents() {}

  /**
   * Null if the listing is very long, or if what is read is not what was indexed: damage must not
   * pass into another segment. Its nested objects may come in another order than they were given.
   */
  public static @Nullable AnalysedListing of(Segment segment, int slot) {
    AnalysedListing values = new SlotContents().read(segment, slot);
    return Identity.digest(values) == segment.digest(slot) ? values : null;
  }

  private AnalysedListing read(Segment segment, int slot) {
    List<FieldTokens> terms = new ArrayList<>();
    segment
        .termFields()
        .forEach(
            (name, field) -> {
              IntsRef tokens = field.tokens(slot, tokenBuffer);
              tokenCount += tokens.length;
              if (tokens.length > 0 && tokenCount <= MOST_TOKENS && !name.equals(LuceneLayout.ID)) {
                terms.add(spell(name, (BaseTerms) field, tokens));
              }
            });

    List<AnalysedListing.Numbers> numbers = new ArrayList<>();
    segment.numberFields().forEach((name, field) -> addNumbers(name, field, slot, numbers));

    Map<String, List<AnalysedListing>> children = new HashMap<>();
    segment.children().forEach((path, parts) -> children.put(path, objects(parts, slot)));
    children.values().removeIf(List::isEmpty);
    Map<String, float[]> vectors = new HashMap<>();
    segment
        .vectorFields()
        .forEach(
            (name, field) -> {
              if (field.has(slot)) {
                vectors.put(name, field.read(slot));
              }
            });
    return new AnalysedListing(terms, numbers, vectors, children);
  }

  /** It overwrites the tokens. */
  private FieldTokens spell(String name, BaseTerms field, IntsRef tokens) {
    var indexes = new IntIntHashMap(Math.min(tokens.length, 1024));
    int[] numbers = new int[tokens.length];
    for (int at = tokens.offset; at < tokens.offset + tokens.length; at++) {
      int number = tokens.ints[at];
      if (number >= 0) {
        tokens.ints[at] = indexes.putOrAdd(number, indexes.size(), 0);
        numbers[tokens.ints[at]] = number;
      }
    }

    long[] entries = new long[indexes.size()];
    for (int i = 0; i < entries.length; i++) {
      entries[i] = field.entryIfAny(numbers[i]);
    }
    CacheFill.each(0, entries, entries.length);
    var spellings = new ByteWriter(Long.BYTES * entries.length);
    for (long entry : entries) {
      BytesRef term = KeyEntry.term(entry, termBuffer);
      spellings.writeUnsigned(term.length);
      spellings.writeRaw(term.bytes, term.offset, term.length);
    }
    return FieldTokens.of(name, field.isText(), entries.length, spellings.toByteArray(), tokens);
  }

  private static void addNumbers(
      String name, NumberField field, int slot, List<AnalysedListing.Numbers> out) {
    int start = field.start(slot);
    long[] values = new long[field.end(slot) - start];
    Arrays.setAll(values, i -> field.value(start + i));
    if (values.length > 0) {
      out.add(new AnalysedListing.Numbers(name, field.holdsPoints(), values));
    }
  }

  private List<AnalysedListing> objects(List<Children> parts, int parent) {
    List<AnalysedListing> objects = new ArrayList<>();
    for (Children part : parts) {
      part.forEachOf(parent, child -> objects.add(read(part.segment(), child)));
    }
    return objects;
  }
}
