package io.evenkeel.snapshot.work;

import com.carrotsearch.hppc.LongLongHashMap;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Permit;
import io.evenkeel.snapshot.Damage;
import io.evenkeel.snapshot.Item;
import io.evenkeel.snapshot.Layer;
import io.evenkeel.snapshot.Mark;
import io.evenkeel.snapshot.Piece;
import io.evenkeel.snapshot.blob.Blobs;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's part in a snapshot. It finds what has changed by comparing fingerprints, so it assumes
 * nothing about who stored the base, or what has happened to the group since.
 */
public record Uploader(LocalCopies copies) implements Workshop.Worker<Work.Upload> {
  private static final Logger LOG = LoggerFactory.getLogger(Uploader.class);

  @Override
  public Work.Stored run(Work.Upload upload, Blobs blobs, Permit permit) {
    blobs.requireShared(upload.snapshot().startFile());
    try {
      return onto(upload.base(), upload, blobs, permit);
    } catch (Damage damage) {
      LOG.warn("A snapshot stores a range in full, because {}", damage.reason());
      return onto(List.of(), upload, blobs, permit);
    }
  }

  private Work.Stored onto(List<Layer> base, Work.Upload upload, Blobs blobs, Permit permit) {
    base.forEach(shared -> shared.verify(blobs, upload.range(), permit));
    LongLongHashMap stored = Layer.fingerprints(blobs, base, upload.range());
    var layer = new Layer.Writer(blobs, upload.snapshot().folder());
    var sizes = new LongSummaryStatistics();
    Mark mark =
        copies.scan(
            upload.indexId(),
            upload.range(),
            permit,
            listings -> {
              long hash = listings.getFirst().hash();
              List<Item> items = Lists.map(listings, Item::of);
              items.forEach(item -> sizes.accept(item.bytes()));
              if (!stored.containsKey(hash) || stored.remove(hash) != Layer.fingerprint(items)) {
                layer.add(items);
              }
            });
    if (!stored.isEmpty()) {
      // Only a group that has lost writes lacks an id that it had, and no layer can take one away.
      throw new Damage(base.getLast().name(), "has ids that the group has lost");
    }
    return new Work.Stored(
        new Piece(upload.range(), mark, sizes.getCount(), sizes.getSum(), layer.finishOn(base)));
  }
}
