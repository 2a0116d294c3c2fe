package io.evenkeel.index.base;

import io.evenkeel.index.segment.Boxes;
import io.evenkeel.index.segment.Cuts;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.Visibility;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.wire.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The table at the end of a base's file. Every {@code long} in it is where a section starts, or 0
 * if there is no such section.
 *
 * @param rows see {@link Rows}
 */
record Contents(
    int size,
    List<Visibility> roles,
    long rows,
    List<Terms> terms,
    List<Numbers> numbers,
    List<BaseVectorField.Sections> vectors,
    List<Nested> nested) {
  static final Codec<Contents> CODEC = Codec.of(Contents.class);

  Terms ids() {
    return terms.stream().filter(f -> f.name().equals(LuceneLayout.ID)).findAny().orElseThrow();
  }

  /** Only the sections that end the file. */
  Contents idsAndRows() {
    return new Contents(size, roles, rows, List.of(ids()), List.of(), List.of(), List.of());
  }

  /**
   * A text or keyword field.
   *
   * @param entries each term's {@link KeyEntry}. The other sections give places within this one
   * @param places an int for each {@linkplain FieldKeys key}: its entry's place, or 0
   * @param cells an open-addressed table: half of a term's hash, and its entry's place
   * @param norms a byte for each slot, for text
   */
  record Terms(
      String name,
      boolean text,
      FieldKeys keys,
      TermField.Totals totals,
      long entries,
      long places,
      long cells,
      int cellCount,
      Dictionary dictionary,
      long norms,
      Texts texts,
      BaseImpacts.@Nullable Sections impacts) {}

  /**
   * The terms in byte order.
   *
   * @param spellings their bytes, end to end
   * @param starts an int for each and one more: where its bytes start
   * @param numbers an int for each: its number. Keywords need none
   * @param listings an int for each, in order of number: how many slots have it
   */
  record Dictionary(long spellings, long starts, long numbers, long listings) {}

  /**
   * Each slot's terms.
   *
   * @param starts an int for each slot and one more: where its {@link TokenUnits} start
   * @param width if there are no starts, every slot has one keyword at most, and {@code units} has
   *     its number plus one in this many bytes
   * @param holders the {@link SparseSlots} that alone have starts and norms, if the field is sparse
   */
  record Texts(long starts, long units, int width, PairLists.Sections pairLists, long holders) {
    Texts(long starts, long units, int width) {
      this(starts, units, width, PairLists.Sections.NONE, 0);
    }
  }

  /**
   * A number or place field.
   *
   * @param starts an int for each slot and one more: the index of its first value. Without them, a
   *     slot has one value at most, its index is the slot, and {@code present} is a bitmap
   * @param holders the {@link SparseSlots} that alone have starts, if the field is sparse
   * @param count how many longs {@code values} has
   * @param full whether every slot has exactly one value
   */
  record Numbers(
      String name,
      long starts,
      long holders,
      long present,
      long values,
      int count,
      boolean full,
      boolean points,
      @Nullable Binning bins,
      @Nullable Boxes boxes) {}

  /**
   * A field's bins, and its finer ones.
   *
   * @param atLeast for each bin, a bitmap of the slots in that bin or a higher one
   * @param fineBySlot a byte for each slot
   * @param sorted a long for each slot that has a value: all the values in order
   */
  record Binning(Cuts cuts, long atLeast, Cuts fine, long fineBySlot, long sorted) {}

  /**
   * Some of the nested objects under one path, as a segment in the same file.
   *
   * @param parents an int for each object: the slot that holds it
   * @param byParent an int for each object: all the objects, in order of parent
   * @param starts an int for each parent and one more: where its objects start in that list
   */
  record Nested(String path, Contents contents, long parents, long byParent, long starts) {}
}
