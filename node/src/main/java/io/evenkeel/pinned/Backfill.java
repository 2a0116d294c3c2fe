package io.evenkeel.pinned;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Ranges;
import io.evenkeel.pinned.ViewMessages.AskVersions;
import io.evenkeel.pinned.ViewMessages.Versions;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.DetourNetwork;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.Pin;
import io.evenkeel.store.PinnedReader;
import io.evenkeel.store.RecordStore;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Completes a copy that was pinned after it had passed the view's start, as one is whose server was
 * away. It has kept what was replaced since, and takes what was replaced before from a peer.
 * Thread-safe.
 */
final class Backfill {
  private static final long PAGE_BYTES = 1 << 20;
  private static final int MOST_AT_ONCE = 8;

  private record Gap(int group, long view) {}

  /** How asking one peer, or all, has ended. */
  private enum Outcome {
    FILLED,
    LATER,
    NOBODY_HAS_IT
  }

  private final int self;
  private final Loop loop;
  private final Calls calls;
  private final MapSource maps;
  private final RecordStore store;
  private final Cache<Gap, Boolean> lost;

  // Confined to the loop.
  private final SequencedSet<Gap> waiting = new LinkedHashSet<>();
  private final Set<Gap> underWay = new HashSet<>();

  Backfill(int self, Loop loop, Calls calls, MapSource maps, RecordStore store) {
    this.self = self;
    this.loop = loop;
    this.calls = calls;
    this.maps = maps;
    this.store = store;
    lost =
        Caffeine.newBuilder()
            .ticker(loop::nowNanos)
            .expireAfterWrite(ViewTiming.LOST)
            .executor(Runnable::run)
            .build();
    calls.serve(AskVersions.class, loop, ask -> completedFuture(answer(ask)));
  }

  /** Whether all the group's other servers have lately said that they lack the view too. */
  boolean isLost(int group, long view) {
    return lost.getIfPresent(new Gap(group, view)) != null;
  }

  /** Makes one try, if the copy's pin needs any. */
  void fill(int group, long view) {
    loop.execute(
        () -> {
          var gap = new Gap(group, view);
          if (!underWay.contains(gap) && !isLost(group, view)) {
            waiting.add(gap);
            startSome();
          }
        });
  }

  private void startSome() {
    while (underWay.size() < MOST_AT_ONCE && !waiting.isEmpty()) {
      Gap gap = waiting.removeFirst();
      underWay.add(gap);
      var _ =
          Futures.attempt(() -> fill(gap))
              .whenCompleteAsync(
                  (outcome, _) -> {
                    underWay.remove(gap);
                    if (outcome == Outcome.NOBODY_HAS_IT) {
                      lost.put(gap, true);
                    }
                    startSome();
                  },
                  loop);
    }
  }

  private CompletableFuture<Outcome> fill(Gap gap) {
    ClusterMap map = maps.current();
    Pin pin = store.pinned.pin(gap.group, gap.view);
    if (pin == null || pin.isWhole() || gap.group >= map.groups().size()) {
      return completedFuture(Outcome.LATER);
    }
    Ranges own;
    try (PinnedReader copy = PinnedReader.of(store, map.ranges(), gap.group, gap.view)) {
      if (copy == null) {
        return completedFuture(Outcome.LATER);
      }
      own = map.ranges().atDepth(copy.depth());
    }
    List<Address> peers =
        serversOf(map.group(gap.group))
            .filter(server -> server != self)
            .map(server -> map.server(server).address())
            .toList();
    var outcome = completedFuture(Outcome.NOBODY_HAS_IT);
    for (Address peer : routesTo(peers)) {
      outcome =
          outcome.thenComposeAsync(
              sofar ->
                  sofar == Outcome.FILLED
                      ? completedFuture(sofar)
                      : take(
                              peer,
                              gap.group,
                              pin,
                              own.firstHash(gap.group),
                              own.lastHash(gap.group))
                          .thenApply(its -> its == Outcome.NOBODY_HAS_IT ? sofar : its),
              loop);
    }
    return outcome;
  }

  /** Those that have a copy of a group, or are getting one. */
  static Stream<Integer> serversOf(Group group) {
    return Stream.of(group.inSyncServers(), group.members(), group.holders())
        .flatMap(List::stream)
        .distinct();
  }

  /** A silent peer comes last, and is asked through another in case only the link is cut. */
  private List<Address> routesTo(List<Address> peers) {
    List<Address> heard = peers.stream().filter(peer -> !calls.detector().isDown(peer)).toList();
    Stream<Address> silent = peers.stream().filter(peer -> !heard.contains(peer));
    return Stream.concat(
            heard.stream(),
            silent.map(
                peer -> heard.isEmpty() ? peer : DetourNetwork.through(heard.getFirst(), peer)))
        .toList();
  }

  private CompletableFuture<Outcome> take(
      Address peer, int group, Pin pin, long firstHash, long lastHash) {
    var ask =
        new AskVersions(pin.view(), pin.indexId(), pin.span(), pin.from(), firstHash, lastHash);
    return calls
        .call(peer, ask, ViewTiming.CALL)
        .exceptionally(
            _ -> {
              calls.detector().watch(peer);
              return new Versions(null, true);
            })
        .thenComposeAsync(
            reply -> {
              PinnedReader.Page page = reply.page();
              if (page == null) {
                return completedFuture(reply.has() ? Outcome.LATER : Outcome.NOBODY_HAS_IT);
              }
              Long next = page.nextHash();
              return store
                  .pinned
                  .add(group, pin, page.versions(), next == null)
                  .thenComposeAsync(
                      _ ->
                          next == null
                              ? completedFuture(Outcome.FILLED)
                              : take(peer, group, pin, next, lastHash),
                      loop);
            },
            loop);
  }

  private Versions answer(AskVersions ask) {
    try (PinnedReader copy =
        PinnedReader.having(store, maps.current().ranges(), ask.firstHash(), ask.view())) {
      long start = ask.span().start();
      if (copy == null || !copy.covers(new Pin.Span(start, start))) {
        return new Versions(null, false);
      } else if (!copy.covers(ask.span())
          || !copy.has(ask.lastHash())
          || copy.nextSeqNo(ask.indexId()) < ask.upTo()) {
        return new Versions(null, true);
      }
      return new Versions(
          copy.page(
              ask.span(), ask.indexId(), ask.firstHash(), ask.lastHash(), _ -> true, PAGE_BYTES),
          true);
    }
  }
}
