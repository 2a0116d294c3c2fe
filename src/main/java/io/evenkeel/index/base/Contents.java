package io.evenkeel.index.base;

import io.evenkeel.index.segment.Balls;
import io.evenkeel.index.segment.Role;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.wire.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The table at the end of a base's file. Every {@code long} in it is where a section starts, or 0
 * if there is no such section.
 *
 * @param tieBreaks a long for each slot
 * @param rows for each slot, three longs: its role, its sequence number and its stamp
 */
record Contents(
    int size,
    List<Role> roles,
    long tieBreaks,
    long rows,
    List<Terms> terms,
    List<Numbers> numbers) {
  static final Codec<Contents> CODEC = Codec.of(Contents.class);
  static final int ROW_BYTES = 3 * Long.BYTES;

  /**
   * A text or keyword field.
   *
   * @param entries each term's {@link Entry}. The other sections give places within this one
   * @param places an int for each {@linkplain Keys key}: its entry's place, or 0
   * @param cells an open-addressed table: half of a term's hash, and its entry's place
   * @param order an int for each term in byte order: its number. Keywords need none
   * @param norms a byte for each slot, for text
   */
  record Terms(
      String name,
      boolean text,
      Keys keys,
      TermField.Totals totals,
      long entries,
      long places,
      long cells,
      int cellCount,
      long order,
      long norms,
      Texts texts) {}

  /**
   * Each slot's terms.
   *
   * @param starts an int for each slot and one more: where its {@link Units} start
   * @param width if there are no starts, every slot has one keyword at most, and {@code units} has
   *     its number plus one in this many bytes
   */
  record Texts(long starts, long units, int width) {}

  /**
   * A number or place field.
   *
   * @param starts an int for each slot and one more: the index of its first value. Without them, a
   *     slot has one value at most, its index is the slot, and {@code present} is a bitmap
   * @param coordinates three floats for each value
   */
  record Numbers(
      String name,
      long starts,
      long present,
      long values,
      long coordinates,
      @Nullable Binning bins,
      @Nullable Balls balls) {}

  /**
   * A field's bins.
   *
   * @param bySlot a byte for each slot
   * @param atLeast for each bin, a bitmap of the slots in that bin or a higher one
   */
  record Binning(long[] lows, long[] highs, int[] below, long bySlot, long atLeast) {}
}
