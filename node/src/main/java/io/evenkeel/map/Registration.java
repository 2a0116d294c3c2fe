package io.evenkeel.map;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this run of a server in the map, and answers the leading coordinator's probes. */
public final class Registration {
  private static final Logger LOG = LoggerFactory.getLogger(Registration.class);
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

  private static final Duration REACH_TIMEOUT = Duration.ofSeconds(2);
  private static final long QUIET_NANOS = Duration.ofSeconds(8).toNanos();

  private final Command.RegisterServer self;
  private final boolean holdsGroups;
  private final long startedNanos;
  private final MapFollower maps;
  private final CoordinatorClient coordinators;
  private final Loop loop;
  private final CompletableFuture<Replica> registered = new CompletableFuture<>();
  private int id = -1;
  private boolean asking;
  private long askedAtVersion;
  private String lastComplaint = "";

  private Registration(
      Command.RegisterServer self,
      boolean holdsGroups,
      MapFollower maps,
      CoordinatorClient coordinators,
      Loop loop) {
    this.holdsGroups = holdsGroups;
    startedNanos = loop.nowNanos();
    this.self = self;
    this.maps = maps;
    this.coordinators = coordinators;
    this.loop = loop;
  }

  /**
   * Starts to register. The loop must be the follower's.
   *
   * @param holdsGroups whether the disk has groups. If so the cluster has been laid out, and this
   *     server stays out of a map that has not: a second layout would disown its listings
   * @param commits how far each group has committed in which this run is in sync
   * @param progress see {@link Probe.Reply}
   * @return completes on the loop, once the follower's map names this run
   */
  public static CompletableFuture<Replica> start(
      Command.RegisterServer self,
      boolean holdsGroups,
      MapFollower maps,
      CoordinatorClient coordinators,
      Loop loop,
      Calls calls,
      Supplier<List<LogPosition>> commits,
      Supplier<Level> disk,
      BooleanSupplier stuck,
      LongSupplier progress) {
    calls.serve(
        Probe.class,
        loop,
        _ ->
            completedFuture(
                new Probe.Reply(
                    self.bootId(),
                    maps.known().version(),
                    commits.get(),
                    disk.get(),
                    stuck.getAsBoolean(),
                    CatalogHistory.endOf(maps.known()),
                    progress.getAsLong())));
    calls.serve(Probe.Compare.class, loop, ask -> compare(ask, self.name(), maps));
    calls.serve(Probe.Fetch.class, loop, _ -> completedFuture(maps.known()));
    calls.serve(Probe.Reach.class, loop, ask -> reaches(ask.server(), maps.current(), calls));
    var registration = new Registration(self, holdsGroups, maps, coordinators, loop);
    var _ = maps.started().thenRun(registration::begin);
    return registration.registered;
  }

  private static CompletableFuture<Probe.Fingerprint> compare(
      Probe.Compare ask, String name, MapFollower maps) {
    CompletableFuture<Probe.Match> matching =
        maps.current().version() == 0
            ? completedFuture(Probe.Match.SAME)
            : maps.atLeast(ask.version()).thenApply(_ -> match(maps.at(ask.version()), ask));
    return matching.thenApply(
        match -> new Probe.Fingerprint(name, MapMerger.fingerprint(maps.known()), match));
  }

  private static Probe.Match match(@Nullable ClusterMap own, Probe.Compare ask) {
    if (own == null) {
      return Probe.Match.UNKNOWN;
    }
    return MapMerger.checksum(own) == ask.checksum() ? Probe.Match.SAME : Probe.Match.FORKED;
  }

  /** A server that this one has yet to learn of is not to blame. */
  private static CompletableFuture<Boolean> reaches(int server, ClusterMap map, Calls calls) {
    return server >= map.servers().size()
        ? completedFuture(true)
        : calls
            .call(map.server(server).address(), new Probe(), REACH_TIMEOUT)
            .handle((reply, _) -> reply != null);
  }

  private void begin() {
    maps.subscribe(loop, this::findSelf);
    loop.execute(this::check);
    loop.every(CHECK_PERIOD, this::check);
  }

  private void findSelf(ClusterMap map) {
    ServerInfo entry = id < 0 ? map.serverNamed(self.name()) : null;
    if (entry != null && entry.bootId() == self.bootId()) {
      id = entry.id();
      maps.findPlace();
      registered.complete(entry.replica());
    } else if (id < 0 && askedAtVersion == 0) {
      check();
    }
  }

  /**
   * A late registration of an earlier run can overwrite this one's, so the check never ends. The
   * name is taken back only from a run that has stopped answering, or the two would fight for it.
   */
  private void check() {
    ClusterMap map = maps.current();
    if (holdsGroups && !map.laidOut()) {
      if (loop.nowNanos() - startedNanos > QUIET_NANOS) {
        complain("It holds listings, and is waiting for coordinators that have their map");
      }
    } else if (id >= 0 && map.server(id).state() == ServerInfo.State.GONE) {
      complain("It was drained or declared lost, and serves nothing");
    } else if (id >= 0 && map.server(id).live() && map.server(id).bootId() != self.bootId()) {
      complain(
          "It stands idle while another server runs under its name, at "
              + map.server(id).address());
    } else if ((id < 0 || map.server(id).bootId() != self.bootId())
        && !asking
        && map.version() >= askedAtVersion) {
      asking = true;
      var _ = coordinators.submit(self).thenAcceptAsync(this::answered, loop);
    }
  }

  private void answered(Outcome outcome) {
    asking = false;
    switch (outcome) {
      case Outcome.Applied applied -> askedAtVersion = applied.version();
      case Outcome.Rejected rejected -> complain("It cannot register: " + rejected.detail());
      case Outcome.Unknown _, Outcome.Late _ -> {
        complain("It is waiting for the coordinators");
        check();
      }
    }
  }

  private void complain(String complaint) {
    if (!complaint.equals(lastComplaint)) {
      lastComplaint = complaint;
      LOG.warn("{}: {}.", self.name(), complaint);
    }
  }
}
