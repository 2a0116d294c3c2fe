package io.evenkeel.snapshot.work;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Permit;
import io.evenkeel.snapshot.Item;
import io.evenkeel.snapshot.Mark;
import io.evenkeel.snapshot.Stretch;
import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.store.Listing;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A server's part in a round of the log. It ships writes from memory, and any that are no longer
 * there from a scan of its record store.
 */
public record Shipper(LocalCopies copies, RecentWrites recent, InstantSource time)
    implements Workshop.Worker<Work.Ship> {
  /** Follows every write, since a deleted index takes no more. */
  private static final Mark END = new Mark(Long.MAX_VALUE, 0);

  private record Found(Mark mark, long throughMillis, Optional<List<Stretch.Write>> writes) {}

  @Override
  public Work.Shipped run(Work.Ship ship, Blobs blobs, Permit permit) {
    blobs.requireShared(ship.someFile());
    var out = new Stretch.Writer(blobs, ship.roundMillis());
    // All are taken first, since writes leave the memory while a scan runs.
    List<Found> found = Lists.map(ship.tails(), this::find);
    var stretches = new ArrayList<Stretch>();
    for (Work.Tail tail : ship.tails()) {
      Found own = found.get(stretches.size());
      own.writes.ifPresentOrElse(
          writes ->
              writes.stream()
                  .filter(write -> tail.range().contains(write.item().hash()))
                  .forEach(out::add),
          () -> scan(tail, out, permit));
      stretches.add(
          out.end(
              tail.range(),
              tail.from(),
              own.mark,
              own.throughMillis,
              own.writes.isPresent() ? 0 : time.millis()));
    }
    out.flush();
    return new Work.Shipped(stretches);
  }

  private Found find(Work.Tail tail) {
    // Read before the lease is checked. Another write may yet be applied in this millisecond.
    long throughMillis = time.millis() - 1;
    return copies.withMark(
        tail.indexId(),
        tail.range(),
        (group, now) -> {
          Optional<List<Stretch.Write>> writes =
              recent.between(group, tail.indexId(), tail.from(), now);
          if (!copies.maps().get().hasDeleted(tail.indexId())) {
            return new Found(now, throughMillis, writes);
          } else if (writes.isEmpty()) {
            throw ApiException.notFound("an index was deleted before its last writes were shipped");
          }
          return new Found(END, Long.MAX_VALUE, writes);
        });
  }

  private void scan(Work.Tail tail, Stretch.Writer out, Permit permit) {
    var _ =
        copies.scan(
            tail.indexId(),
            tail.range(),
            permit,
            listings -> {
              for (Listing listing : listings) {
                if (tail.from().isBefore(Mark.after(listing))) {
                  out.add(new Stretch.Write(0, Item.of(listing)));
                }
              }
            });
  }
}
