package io.evenkeel.index.base;

import com.carrotsearch.hppc.LongArrayList;
import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Quantized;
import io.evenkeel.index.segment.VectorField;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Optional;

/**
 * A vector field of a base. Its quantized vectors lie end to end in order of slot, so those of the
 * listings within a radius are in a few stretches.
 */
final class BaseVectorField extends VectorField {
  /**
   * Where its sections start in the file.
   *
   * @param count how many slots have a vector
   * @param ranks an int for each slot: the place of its vector among them all, or -1
   * @param holders the {@link SparseSlots} that stand for the ranks, if the field is sparse
   */
  record Sections(
      String name,
      int dimension,
      int count,
      long ranks,
      long holders,
      long quantized,
      long floats) {}

  private final long ranks;
  private final long holders;
  private final long quantized;
  private final long floats;
  private final long quantizedBytes;

  BaseVectorField(Sections sections, long file, int slots) {
    super(sections.dimension, sections.count == slots);
    ranks = file + sections.ranks;
    holders = SparseSlots.address(file, sections.holders);
    quantized = file + sections.quantized;
    floats = file + sections.floats;
    quantizedBytes = Quantized.bytes(dimension());
  }

  /** Writes one, unless no live listing has the field. No vector passes through the heap. */
  static Optional<Sections> write(Seating seating, String name, FileWriter out, boolean sparing)
      throws IOException {
    var fields =
        seating.sources().stream()
            .map(source -> source.segment().vectorFields().get(name))
            .toArray(VectorField[]::new);
    int[] ranks = new int[seating.size()];
    var quantized = new LongArrayList();
    var floats = new LongArrayList();
    int dimension = 0;
    for (int slot = 0; slot < ranks.length; slot++) {
      VectorField field = fields[seating.source(slot)];
      int at = seating.sourceSlot(slot);
      ranks[slot] = -1;
      if (field != null && field.has(at)) {
        ranks[slot] = quantized.size();
        quantized.add(field.quantized(at));
        floats.add(field.floats(at));
        dimension = field.dimension();
      }
    }
    SparseSlots few = sparing ? SparseSlots.ifFew(ranks.length, slot -> ranks[slot] >= 0) : null;
    return quantized.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Sections(
                name,
                dimension,
                quantized.size(),
                few == null ? out.section(MemorySegment.ofArray(ranks)) : 0,
                few == null ? 0 : few.write(out),
                gather(quantized, Quantized.bytes(dimension), out),
                gather(floats, Float.BYTES * dimension, out)));
  }

  private static long gather(LongArrayList addresses, int bytesOfEach, FileWriter out)
      throws IOException {
    long start = out.section();
    for (int i = 0; i < addresses.size(); i++) {
      out.append(Quantized.MEMORY.asSlice(addresses.get(i), bytesOfEach));
    }
    return start;
  }

  private int rank(int slot) {
    return holders == 0 ? Memory.i32(ranks + 4L * slot) : SparseSlots.rankIfAmong(holders, slot);
  }

  @Override
  public boolean has(int slot) {
    return rank(slot) >= 0;
  }

  @Override
  public long quantized(int slot) {
    return quantized + quantizedBytes * rank(slot);
  }

  @Override
  public long floats(int slot) {
    return floats + (long) Float.BYTES * dimension() * rank(slot);
  }
}
