package io.evenkeel.index.base;

import io.evenkeel.index.segment.TermField;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Writes one text or keyword field of a base: each listing's tokens, then each key's postings. */
final class TermsWriter {
  private static final int UNITS_AT_ONCE = 32 << 10;

  private final String name;
  private final Cancellation cancellation;
  private final int slots;
  private final Layout layout;
  private final BaseVocabulary vocabulary;
  private final FieldKeys keys;
  private final byte[] norms;
  private final int[] places;
  private final @Nullable SparseSlots few;
  private int[] pairs = {};

  TermsWriter(Seating seating, String name, boolean sparing, Cancellation cancellation) {
    this.name = name;
    this.cancellation = cancellation;
    slots = seating.size();
    layout = seating.layout();
    vocabulary = new BaseVocabulary(seating, name, cancellation);
    keys = vocabulary.keys();
    norms = new byte[slots];
    places = new int[keys.size()];
    few = sparing ? SparseSlots.ifFew(slots, slot -> vocabulary.tokens(slot).length > 0) : null;
  }

  /** Writes nothing of use if no live listing has the field. */
  Optional<Contents.Terms> write(FileWriter out) throws IOException {
    boolean text = vocabulary.isText();
    var sums = vocabulary.sums();
    Contents.Texts texts;
    long entries;
    ImpactsWriter impacts =
        text ? ImpactsWriter.ifShort(norms, keys, sums.listings(), sums.tokens()) : null;
    // A token is one sighting, and may also end a pair or be stacked.
    try (var sightings = new Sightings(keys.size(), 2 * sums.tokens() + slots, out.spillPath());
        var lists = new PairListsWriter(vocabulary, layout, out, cancellation)) {
      boolean single = !text && few == null && sums.tokens() == sums.listings();
      texts = single ? writeColumn(out, sightings) : writeUnits(out, sightings, lists);
      entries = writeEntries(out, sightings, impacts);
    }
    if (places[keys.present()] == 0) {
      return Optional.empty();
    }
    long[] cells = cells();
    return Optional.of(
        new Contents.Terms(
            name,
            text,
            keys,
            new TermField.Totals(sums.listings(), sums.tokens()),
            entries,
            out.section(MemorySegment.ofArray(places)),
            out.section(MemorySegment.ofArray(cells)),
            cells.length,
            vocabulary.write(out),
            text ? out.section(MemorySegment.ofArray(few == null ? norms : few.own(norms))) : 0,
            texts,
            impacts == null ? null : impacts.write(out)));
  }

  /** Once written, for a field of which every slot has one keyword: the place of its entry. */
  int[] placesOfSoleKeywords() {
    int[] bySlot = new int[slots];
    Arrays.setAll(bySlot, slot -> places[vocabulary.tokens(slot).ints[0]]);
    return bySlot;
  }

  private Contents.Texts writeColumn(FileWriter out, Sightings sightings) throws IOException {
    int width = keys.terms() < 1 << 8 ? 1 : keys.terms() < 1 << 16 ? 2 : 4;
    var column = ByteBuffer.allocate(width * slots).order(ByteOrder.nativeOrder());
    Arrays.fill(norms, (byte) 1);
    for (int slot = 0; slot < slots; slot++) {
      IntsRef keywords = vocabulary.tokens(slot);
      int value = keywords.length == 0 ? 0 : keywords.ints[0] + 1;
      if (value > 0) {
        sightings.add(value - 1, slot, 0);
        sightings.add(keys.present(), slot, 0);
      }
      switch (width) {
        case 1 -> column.put((byte) value);
        case 2 -> column.putChar((char) value);
        default -> column.putInt(value);
      }
      cancellation.check();
    }
    return new Contents.Texts(0, out.section(MemorySegment.ofArray(column.array())), width);
  }

  private Contents.Texts writeUnits(FileWriter out, Sightings sightings, PairListsWriter lists)
      throws IOException {
    long section = out.section();
    int[] starts = new int[slots + 1];
    Trunk trunk = vocabulary.trunk();
    char[] units = new char[UNITS_AT_ONCE];
    int end = 0;
    for (int slot = 0; slot < slots; slot++) {
      norms[slot] = vocabulary.norm(slot);
      int start = end;
      if (trunk != null && trunk.carries(slot)) {
        end += trunk.unitCount(slot);
        units = ArrayUtil.grow(units, end);
        trunk.copyUnits(slot, units, start);
      } else {
        IntsRef tokens = vocabulary.tokens(slot);
        units = ArrayUtil.grow(units, end + 2 * tokens.length);
        end = TokenUnits.write(tokens.ints, tokens.length, units, start);
        if (tokens.length > 0) {
          sight(slot, tokens.ints, tokens.length, end - start, sightings);
          sightings.spillIfFull(cancellation);
        }
      }
      lists.add(slot, units, start, end);
      starts[slot + 1] = starts[slot] + end - start;
      if (end >= UNITS_AT_ONCE || slot == slots - 1) {
        out.append(MemorySegment.ofArray(units).asSlice(0, 2L * end));
        end = 0;
      }
      cancellation.check();
    }
    return new Contents.Texts(
        out.section(MemorySegment.ofArray(few == null ? starts : few.ownStarts(starts))),
        section,
        0,
        lists.write(out),
        few == null ? 0 : few.write(out));
  }

  private void sight(int slot, int[] tokens, int length, int units, Sightings sightings) {
    pairs = ArrayUtil.growNoCopy(pairs, length + 1);
    long hintsPerUnit = Detail.hintsPerUnit(units);
    int pairCount = 0;
    int previous = -1;
    int previousHint = 0;
    int unit = 0;
    for (int i = 0; i < length; i++) {
      int token = tokens[i];
      int hint = (int) ((unit * hintsPerUnit) >>> 32);
      if (token >= 0) {
        sightings.add(token, slot, hint);
      } else if (token == TermField.gap(0)) {
        sightings.add(keys.stacked(), slot, 0);
      }
      // Whether two tokens make a pair is as good as random, so it is decided without a branch.
      pairs[pairCount] = keys.pair(previous, token) << Detail.HINT_BITS | previousHint;
      pairCount += keys.arePaired(previous, token);
      previous = token;
      previousHint = hint;
      unit += TokenUnits.length(token);
    }
    for (int i = 0; i < pairCount; i++) {
      sightings.add(pairs[i] >>> Detail.HINT_BITS, slot, pairs[i] & (Detail.HINTS - 1));
    }
    sightings.add(keys.present(), slot, 0);
  }

  private long writeEntries(FileWriter out, Sightings sightings, @Nullable ImpactsWriter impacts)
      throws IOException {
    long section = out.section();
    var sums = vocabulary.sums();
    int[] starts = new int[Sightings.KEYS_IN_PILE + 1];
    var term = new BytesRef();
    Trunk trunk = vocabulary.trunk();
    try (var entries =
        new EntriesWriter(
            out, norms, BaseTerms.averageLength(sums.listings(), sums.tokens()), impacts)) {
      for (int pile = 0; pile < sightings.piles(); pile++) {
        long sorted = sightings.sort(pile, starts, cancellation);
        vocabulary.touch(pile, sightings.piles());
        for (int place = 0; place < Sightings.KEYS_IN_PILE; place++) {
          int key = sightings.key(pile, place);
          int length = starts[place + 1] - starts[place];
          if (length > 0 || (trunk != null && key < keys.size())) {
            int count = entries.gather(trunk, keys, key, sorted + 4L * starts[place], length);
            term.length = 0;
            if (key < keys.terms()) {
              vocabulary.term(key, term);
            }
            int bitmapFrom = layout.bitmapFrom(key < keys.terms());
            places[key] = count == 0 ? 0 : entries.write(key, term, count, bitmapFrom);
            cancellation.check();
          }
        }
      }
      entries.flush();
    }
    return section;
  }

  private long[] cells() {
    long[] cells = new long[keys.terms() + keys.terms() / 2 + 1];
    long[] hashes = new long[keys.terms()];
    var term = new BytesRef();
    for (int rank = 0; rank < hashes.length; rank++) {
      vocabulary.termAt(rank, term);
      hashes[vocabulary.numberAt(rank)] = Hashes.of(term.bytes, term.offset, term.length);
      cancellation.check();
    }
    // In order of number, so that the commonest terms are the ones in their first cells.
    for (int number = 0; number < hashes.length; number++) {
      int at = BaseTerms.firstCell(hashes[number], cells.length);
      while (cells[at] != 0) {
        at = at + 1 == cells.length ? 0 : at + 1;
      }
      cells[at] = (hashes[number] & ~0xFFFF_FFFFL) | places[number];
      cancellation.check();
    }
    return cells;
  }
}
