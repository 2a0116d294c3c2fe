package io.evenkeel.snapshot.work;

import static java.util.Objects.requireNonNull;

import io.evenkeel.runtime.HeapShare;
import io.evenkeel.runtime.Permit;
import io.evenkeel.snapshot.Item;
import io.evenkeel.snapshot.Layer;
import io.evenkeel.snapshot.Piece;
import io.evenkeel.snapshot.Stretch;
import io.evenkeel.snapshot.blob.Blobs;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;

/** Turns a log's writes up to a moment into layers, with each id's last, on top of a piece. */
public final class Compactor implements Workshop.Worker<Work.Fold> {
  private static final long LAYER_BYTES = HeapShare.REQUESTS.mostBytes() / 16;

  /** The counts of the piece that it gives are too high, by the ids that are in several layers. */
  @Override
  public Work.Stored run(Work.Fold fold, Blobs blobs, Permit permit) {
    Piece piece = fold.piece();
    var last = new HashMap<String, Item>();
    var bytes = new AtomicLong();
    var folded = new AtomicReference<>(piece);
    Runnable spill =
        () -> {
          folded.set(
              stack(
                  requireNonNull(folded.get()),
                  last.values(),
                  bytes.getAndSet(0),
                  new Layer.Writer(blobs, fold.folder())));
          last.clear();
        };
    for (Stretch stretch : fold.stretches()) {
      permit.require();
      stretch.read(
          blobs,
          write -> {
            Item item = write.item();
            if (write.millis() <= fold.untilMillis() && piece.range().contains(item.hash())) {
              Item replaced = last.put(item.id(), item);
              if (bytes.addAndGet(item.bytes() - (replaced == null ? 0 : replaced.bytes()))
                  > LAYER_BYTES) {
                spill.run();
              }
            }
          });
    }
    spill.run();
    return new Work.Stored(requireNonNull(folded.get()));
  }

  private static Piece stack(Piece lower, Collection<Item> items, long bytes, Layer.Writer layer) {
    items.stream()
        .collect(
            Collectors.groupingBy(
                Item::hash,
                () -> new TreeMap<Long, List<Item>>(Long::compareUnsigned),
                Collectors.toList()))
        .values()
        .forEach(layer::add);
    return new Piece(
        lower.range(),
        lower.mark(),
        lower.items() + items.size(),
        lower.itemBytes() + bytes,
        layer.finishOn(lower.layers()));
  }
}
