package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.index.base.Base;
import io.evenkeel.index.base.Cancellation;
import io.evenkeel.index.base.Fold;
import io.evenkeel.index.base.Layout;
import io.evenkeel.index.delta.Delta;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Selection;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.SideWork;
import io.evenkeel.map.Ranges;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Segments made by hand from listings of group 0, which server 0 owns. Its bases stay mapped. */
public final class SmallIndex {
  private static final Selection ALL =
      new Selection(Ranges.equal(1), Map.of(0, new Selection.Owners(0, 0, Set.of(0))));

  private SmallIndex() {}

  /** A listing whose id and sequence number follow from its number. */
  public static Listing listing(int number, byte[] source) {
    String id = "id" + number;
    return new Listing(1, Hashes.of(id), id, source, 1, false, number, 1, 1, Owner.of(0));
  }

  /** As many deltas as the listings need. */
  public static List<LiveSegment> deltas(Schema schema, List<Listing> listings) {
    return deltas(schema, listings, Delta::new);
  }

  static List<LiveSegment> deltas(Schema schema, List<Listing> listings, Supplier<Delta> empty) {
    List<Delta> deltas = new ArrayList<>();
    for (Listing listing : listings) {
      if (deltas.isEmpty() || deltas.getLast().fullness() >= 1) {
        deltas.add(empty.get());
      }
      deltas.getLast().add(0, listing, schema.analyse(listing.source(), Integer.MAX_VALUE));
    }
    return deltas.stream().map(delta -> LiveSegment.of(delta.view())).toList();
  }

  /** A listing for each title, whose sequence number is its place. */
  public static List<LiveSegment> ofTitles(String... titles) {
    String definition = "{\"mappings\":{\"properties\":{\"title\":{\"type\":\"text\"}}}}";
    List<Listing> listings = new ArrayList<>();
    for (String title : titles) {
      byte[] source = ("{\"title\":\"" + title + "\"}").getBytes(UTF_8);
      listings.add(new Listing(1, 0, title, source, 1, false, listings.size(), 1, 0, Owner.of(0)));
    }
    return deltas(Schema.parse(Schema.define(definition.getBytes(UTF_8))), listings);
  }

  /** One base, or none if no slot is live. */
  public static List<LiveSegment> folded(List<LiveSegment> sources) {
    return folded(sources, Layout.QUICK);
  }

  public static List<LiveSegment> folded(List<LiveSegment> sources, Layout layout) {
    if (sources.stream().allMatch(source -> source.liveCount() == 0)) {
      return List.of();
    }
    try {
      Path folder = Files.createTempDirectory("base");
      Base base = Fold.write(sources, layout, folder.resolve("base"), new Cancellation()).base();
      Files.delete(base.path());
      Files.delete(folder);
      return List.of(LiveSegment.of(base));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Partial search(List<LiveSegment> segments, Plan plan) {
    return Kernel.search(ShownSegment.of(segments, ALL), plan);
  }

  static List<?> comparableAnswer(List<LiveSegment> segments, Plan plan) {
    Partial answer = search(segments, plan);
    return List.of(answer.total(), answer.hits(), PlainScan.comparable(answer.aggs()));
  }

  /** Waits until what earlier searches have asked for is built. */
  static void awaitSideWork(List<LiveSegment> segments) {
    var done = new CompletableFuture<Boolean>();
    new SideWork().start(segments.getFirst().segment(), () -> done.complete(true));
    done.join();
  }
}
