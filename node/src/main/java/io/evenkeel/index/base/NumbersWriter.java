package io.evenkeel.index.base;

import com.carrotsearch.hppc.LongArrayList;
import io.evenkeel.index.segment.NumberField;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Optional;

/** Writes one number or place field of a base. */
final class NumbersWriter {
  private final String name;
  private final Cancellation cancellation;
  private final int slots;
  private final int[] starts;
  private final LongArrayList values = new LongArrayList();
  private boolean points;
  private boolean several;

  NumbersWriter(Seating seating, String name, Cancellation cancellation) {
    this.name = name;
    this.cancellation = cancellation;
    slots = seating.size();
    starts = new int[slots + 1];
    var fields =
        seating.sources().stream().map(s -> s.segment().numbers(name)).toArray(NumberField[]::new);
    for (int slot = 0; slot < slots; slot++) {
      NumberField field = fields[seating.source(slot)];
      if (field != null) {
        int at = seating.sourceSlot(slot);
        for (int index = field.start(at); index < field.end(at); index++) {
          values.add(field.value(index));
        }
        points = field.holdsPoints();
      }
      starts[slot + 1] = values.size();
      several |= starts[slot + 1] - starts[slot] > 1;
      cancellation.check();
    }
  }

  /** Writes nothing if no live listing has the field. */
  Optional<Contents.Numbers> write(FileWriter out, boolean sparing) throws IOException {
    if (values.isEmpty()) {
      return Optional.empty();
    }
    SparseSlots few =
        sparing ? SparseSlots.ifFew(slots, slot -> starts[slot] < starts[slot + 1]) : null;
    if (few != null) {
      return Optional.of(
          new Contents.Numbers(
              name,
              out.section(MemorySegment.ofArray(few.ownStarts(starts))),
              few.write(out),
              0,
              out.section(MemorySegment.ofArray(values.toArray())),
              values.size(),
              false,
              points,
              null,
              null));
    }
    long[] present = new long[KeyEntry.words(slots)];
    long[] indexed = several ? values.toArray() : new long[slots];
    var boxes = new BoxMaker(slots);
    for (int slot = 0; slot < slots; slot++) {
      for (int value = starts[slot]; value < starts[slot + 1]; value++) {
        int index = several ? value : slot;
        present[slot >>> 6] |= 1L << slot;
        indexed[index] = values.get(value);
        if (points) {
          boxes.add(slot, indexed[index]);
        }
      }
      cancellation.check();
    }
    return Optional.of(
        new Contents.Numbers(
            name,
            several ? out.section(MemorySegment.ofArray(starts)) : 0,
            0,
            several ? 0 : out.section(MemorySegment.ofArray(present)),
            out.section(MemorySegment.ofArray(indexed)),
            indexed.length,
            !several && values.size() == slots,
            points,
            points || several
                ? null
                : BinsWriter.write(values.toArray(), indexed, present, out, cancellation),
            points ? boxes.finish(present) : null));
  }
}
