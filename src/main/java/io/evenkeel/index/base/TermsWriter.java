package io.evenkeel.index.base;

import io.evenkeel.index.segment.TermField;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;

/**
 * Writes one text or keyword field of a base, in two passes over its listings. The first writes
 * their tokens, and counts the pairs. The second fills the postings.
 */
final class TermsWriter {
  private static final int UNITS_AT_ONCE = 32 << 10;

  private final String name;
  private final FoldPace pace;
  private final int slots;
  private final Vocabulary vocabulary;
  private final Keys keys;

  /** For each key, how many postings it has at most. */
  private final int[] room;

  TermsWriter(Seating seating, String name, FoldPace pace) {
    this.name = name;
    this.pace = pace;
    slots = seating.size();
    vocabulary = new Vocabulary(seating, name, pace);
    keys =
        vocabulary.isText()
            ? Keys.ofText(vocabulary.size(), slots)
            : new Keys(vocabulary.size(), 0);
    room = new int[keys.spare() + 1];
  }

  /** Writes nothing of use if no live listing has the field. */
  Optional<Contents.Terms> write(FileWriter out) throws IOException {
    boolean text = vocabulary.isText();
    var sums = vocabulary.sums();
    int[] starts = new int[slots + 1];
    Contents.Texts texts =
        !text && sums.tokens() == sums.listings() ? writeColumn(out) : writeUnits(out, starts);
    if (room[keys.present()] == 0) {
      return Optional.empty();
    }
    long postings = 0;
    for (int number = 0; number < keys.terms(); number++) {
      room[number] = vocabulary.listings(number);
      postings += room[number];
    }
    byte[] norms = new byte[text ? slots : 0];
    float averageLength = BaseTerms.averageLength(sums.listings(), sums.tokens());
    try (var entries = new EntriesWriter(vocabulary, keys, room, slots, pace)) {
      var inverter = new Inverter(entries, keys, averageLength);
      for (int slot = 0; slot < slots; slot++) {
        byte norm = vocabulary.norm(slot);
        if (text) {
          norms[slot] = norm;
        }
        inverter.add(slot, vocabulary.tokens(slot), starts[slot + 1] - starts[slot], norm);
        pace.step();
      }
      return Optional.of(
          new Contents.Terms(
              name,
              text,
              keys,
              new TermField.Totals(sums.listings(), sums.tokens(), postings),
              out.section(entries.finish()),
              out.section(MemorySegment.ofArray(entries.places())),
              out.section(MemorySegment.ofArray(entries.cells())),
              entries.cells().length,
              text ? out.section(MemorySegment.ofArray(vocabulary.numbersInByteOrder())) : 0,
              text ? out.section(MemorySegment.ofArray(norms)) : 0,
              texts));
    }
  }

  private Contents.Texts writeColumn(FileWriter out) throws IOException {
    int width = keys.terms() < 1 << 8 ? 1 : keys.terms() < 1 << 16 ? 2 : 4;
    var column = ByteBuffer.allocate(width * slots).order(ByteOrder.nativeOrder());
    for (int slot = 0; slot < slots; slot++) {
      IntsRef keywords = vocabulary.tokens(slot);
      int value = keywords.length == 0 ? 0 : keywords.ints[0] + 1;
      room[keys.present()] += keywords.length;
      switch (width) {
        case 1 -> column.put((byte) value);
        case 2 -> column.putChar((char) value);
        default -> column.putInt(value);
      }
      pace.step();
    }
    return new Contents.Texts(0, out.section(MemorySegment.ofArray(column.array())), width);
  }

  private Contents.Texts writeUnits(FileWriter out, int[] starts) throws IOException {
    long section = out.section();
    char[] units = new char[UNITS_AT_ONCE];
    int end = 0;
    for (int slot = 0; slot < slots; slot++) {
      IntsRef tokens = vocabulary.tokens(slot);
      units = ArrayUtil.grow(units, end + 2 * tokens.length);
      int start = end;
      end = encodeAndCount(tokens.ints, tokens.length, units, start);
      starts[slot + 1] = starts[slot] + end - start;
      if (end >= UNITS_AT_ONCE || slot == slots - 1) {
        out.append(MemorySegment.ofArray(units).asSlice(0, 2L * end));
        end = 0;
      }
      pace.step();
    }
    return new Contents.Texts(out.section(MemorySegment.ofArray(starts)), section, 0);
  }

  private int encodeAndCount(int[] tokens, int length, char[] units, int from) {
    int end = from;
    int previous = -1;
    int pairs = 0;
    for (int i = 0; i < length; i++) {
      int token = tokens[i];
      end = Units.write(token, units, end);
      int key = keys.pairOrSpare(previous, token);
      // The pairs are gathered over the tokens already read, and counted afterwards.
      tokens[pairs] = key;
      pairs += (key - keys.spare()) >>> 31;
      if (token == TermField.gap(0)) {
        room[keys.stacked()]++;
      }
      previous = token;
    }
    for (int i = 0; i < pairs; i++) {
      room[tokens[i]]++;
    }
    room[keys.present()] += Math.min(1, length);
    return end;
  }
}
