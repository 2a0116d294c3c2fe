package io.evenkeel.replication.client;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Detours;
import io.evenkeel.map.Group;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.ClientMessage;
import io.evenkeel.replication.ClientMessage.ReadIds;
import io.evenkeel.replication.ClientMessage.ReadReply;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.Wanted;
import io.evenkeel.replication.cache.Excerpts;
import io.evenkeel.replication.cache.ListingCache;
import io.evenkeel.replication.client.PendingRead.Lookup;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.FailureDetector;
import io.evenkeel.runtime.HedgeBudget;
import io.evenkeel.runtime.HedgePolicy;
import io.evenkeel.runtime.HedgePolicy.Decision;
import io.evenkeel.runtime.HedgePolicy.Kind;
import io.evenkeel.runtime.HedgePolicy.Pending;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import io.evenkeel.runtime.PeerState;
import io.evenkeel.runtime.WatchedClock;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Reads listings by id for every caller on a router. The ids that are waiting travel together, one
 * message to a server. An id whose message is {@linkplain HedgePolicy overdue}, or that its server
 * cannot vouch for, goes to the next member, and the first answer stands. A member that is silent
 * to this router is asked through another server, if that way is known to work.
 */
final class ReadSender {
  private static final HedgePolicy POLICY = HedgePolicy.CONFIGURED;
  private static final int BULKY_TIMES = 8;
  private static final long FORGOTTEN = 10 * Timing.SECOND;
  private static final int IDS_PER_MESSAGE = 256;

  /** With more than this at once, reading costs more than messages do, and is spread evenly. */
  private static final int FEW_IDS_PER_SERVER = 6;

  /** What a message weighs in the budget for hedges, against a frame of searches. */
  private static final double WEIGHT = 0.1;

  /** Every router would ping a server for each short pause, if it owed a read any sooner. */
  private static final long OWED_AFTER = 20 * Timing.MILLI;

  /** The usual time is a moving average over about this many messages. */
  private static final int MESSAGES_AVERAGED = 64;

  private static final int MESSAGES_AVERAGED_EACH = 4;

  /**
   * A server whose replies are slow gets reads again after this, which show if it has recovered.
   */
  private static final long TRIAL = 200 * Timing.MILLI;

  /** Slower replies come from some fault, and must not make the next fault harder to see. */
  private static final long SLOWEST_USUAL = 40 * Timing.MILLI;

  /** How long a member may hold an id before the next is asked too. That makes nobody slow. */
  private static final long HELD_ALLOWANCE = 250 * Timing.MILLI;

  private record Destination(int server, long indexId, Excerpts.Known excerpt, boolean bulky) {}

  /** When a server last replied, and a moving average of how long its short replies take. */
  private static final class Replies {
    long lastNanos;
    long usualNanos;
  }

  /** A message that has no reply yet. */
  static final class Sent {
    private final Destination to;
    final long atNanos;
    final List<Lookup> lookups;
    FailureDetector.@Nullable Debt debt;
    boolean retried;

    /** Whether it went by way of another server, so that its reply says nothing of the link. */
    private boolean detoured;

    /** If this awaits the sequel to a reply, the places of its ids in that. */
    List<Integer> places = List.of();

    private Sent(Destination to, long atNanos, List<Lookup> lookups) {
      this.to = to;
      this.atNanos = atNanos;
      this.lookups = lookups;
    }

    boolean held() {
      return !places.isEmpty();
    }

    boolean isAwaitedBy(Lookup lookup) {
      return lookup.open() && equals(lookup.awaited);
    }
  }

  private final Loop loop;
  private final Executor asker;
  private final WatchedClock watched;
  private final Network network;
  private final FailureDetector detector;
  private final Detours detours;
  private final HedgeBudget budget;
  private final MapSource maps;
  private final ListingCache cache;
  private final ReadRoom room;
  private final Queue<PendingRead> arrivals = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean flushDue = new AtomicBoolean();
  private final List<Lookup> unrouted = new ArrayList<>();
  private final Map<Destination, List<Lookup>> outbox = new LinkedHashMap<>();
  private final LinkedHashMap<Long, Sent> sent = new LinkedHashMap<>();
  private final List<PendingRead> reads = new ArrayList<>();

  /** The ids that every member has refused, which wait for the next sweep. */
  private final List<Lookup> postponed = new ArrayList<>();

  private final Map<Integer, Replies> replies = new HashMap<>();

  private long usualNanos;
  private long nextNumber;
  private boolean sweeping;

  ReadSender(
      Loop loop,
      Executor asker,
      Network network,
      Calls calls,
      MapSource maps,
      ListingCache cache,
      ReadRoom room) {
    this.room = room;
    this.cache = cache;
    this.loop = loop;
    this.asker = asker;
    this.network = network;
    detector = calls.detector();
    detours = new Detours(loop, calls, maps);
    budget = calls.readHedges();
    this.maps = maps;
    watched = new WatchedClock(loop);
    // A random start keeps a reply meant for an earlier run from matching a message of this one.
    nextNumber = loop.random().nextLong() >>> 2;
    network.listen(ReadReply.class, Runnable::run, this::handOver);
    network.onUnreachable(loop, this::unreachable);
  }

  /** Any thread may call this. */
  void submit(PendingRead read) {
    arrivals.add(read);
    if (flushDue.compareAndSet(false, true)) {
      asker.execute(() -> loop.execute(this::takeArrivals));
    }
  }

  private void takeArrivals() {
    flushDue.set(false);
    ClusterMap map = maps.current();
    for (PendingRead read; (read = arrivals.poll()) != null; ) {
      reads.add(read);
      room.enqueue(read);
    }
    startThoseThatFit(map);
    flush(map);
    if (!sweeping) {
      sweeping = true;
      watched.checkAfter(POLICY.checkNanos(budget.slack()), this::sweep);
    }
  }

  private void startThoseThatFit(ClusterMap map) {
    for (PendingRead read : room.admit()) {
      ask(map, read);
    }
  }

  /** Asks for what the read has room for, and the cache lacks. */
  private void ask(ClusterMap map, PendingRead read) {
    for (Lookup lookup; (lookup = read.nextToAsk()) != null; ) {
      Listing cached = cache.find(read.indexId, lookup.wanted, lookup.hash, read.excerpt.number);
      if (cached == null) {
        routeFirst(map, lookup);
      } else {
        read.accept(lookup, new ReadResult.Found(cached));
        if (read.hasEndedARound()) {
          loop.execute(() -> goOn(read));
          return;
        }
      }
    }
  }

  private void goOn(PendingRead read) {
    ClusterMap map = maps.current();
    ask(map, read);
    flush(map);
  }

  /** Any member gives a named version at once, so that choice can wait for the other ids. */
  private void routeFirst(ClusterMap map, Lookup lookup) {
    if (lookup.wanted.namesAVersion() && !lookup.read.isLarge()) {
      unrouted.add(lookup);
    } else {
      route(map, lookup);
    }
  }

  private void routeTogether(ClusterMap map) {
    if (unrouted.size() < 2 || unrouted.size() > FEW_IDS_PER_SERVER * map.servers().size()) {
      unrouted.forEach(lookup -> route(map, lookup));
    } else {
      int[] servers = FewestServers.choose(Lists.map(unrouted, lookup -> choices(map, lookup)));
      for (int i = 0; i < servers.length; i++) {
        routeTo(servers[i], unrouted.get(i));
      }
    }
    unrouted.clear();
  }

  private List<Integer> choices(ClusterMap map, Lookup lookup) {
    Group group = map.groupOf(lookup.hash);
    int first = choose(map, group, lookup);
    List<Integer> choices = new ArrayList<>(group.inSync().size());
    choices.add(first);
    for (Replica member : group.inSync()) {
      if (member.server() != first && promising(map, group, member.server())) {
        choices.add(member.server());
      }
    }
    return choices;
  }

  private void route(ClusterMap map, Lookup lookup) {
    routeTo(choose(map, map.groupOf(lookup.hash), lookup), lookup);
  }

  private void routeTo(int server, Lookup lookup) {
    lookup.lastServer = server;
    lookup.awaited = null;
    lookup.tries++;
    outbox
        .computeIfAbsent(destination(lookup.lastServer, lookup.read), _ -> new ArrayList<>())
        .add(lookup);
  }

  private static Destination destination(int server, PendingRead read) {
    return new Destination(server, read.indexId, read.excerpt, read.isLarge());
  }

  /**
   * The leader first, which never waits for a write and keeps the listing in its page cache; then
   * each member in turn.
   */
  private int choose(ClusterMap map, Group group, Lookup lookup) {
    if (lookup.tries == 0 && promising(map, group, group.leader())) {
      return group.leader();
    }
    List<Integer> servers = group.inSyncServers();
    int next = servers.indexOf(lookup.tries == 0 ? group.leader() : lookup.lastServer) + 1;
    for (int i = 0; i < servers.size() && lookup.tries < servers.size() - 1; i++) {
      int server = servers.get((next + i) % servers.size());
      if (server != lookup.lastServer && promising(map, group, server)) {
        return server;
      }
    }
    return servers.get(next % servers.size());
  }

  private boolean promising(ClusterMap map, Group group, int server) {
    return map.serves(server, group)
        && detector.isHealthy(map.server(server).address())
        && !isSlow(server);
  }

  private boolean isSlow(int server) {
    Replies own = replies.get(server);
    return own != null
        && own.usualNanos > POLICY.eager().nanos(usualNanos, 1)
        && loop.nowNanos() - own.lastNanos < TRIAL;
  }

  private void flush(ClusterMap map) {
    routeTogether(map);
    outbox.forEach(
        (to, all) -> {
          int most =
              Math.clamp(ClientMessage.REPLY_BYTES / to.excerpt.likelyBytes(1), 1, IDS_PER_MESSAGE);
          for (int from = 0; from < all.size(); from += most) {
            send(map, to, all.subList(from, Math.min(all.size(), from + most)));
          }
        });
    outbox.clear();
  }

  private void send(ClusterMap map, Destination to, List<Lookup> lookups) {
    var ids = new ArrayList<Wanted>(lookups.size());
    var message = new Sent(to, watched.nowNanos(), lookups);
    for (Lookup lookup : lookups) {
      ids.add(lookup.wanted);
      lookup.awaited = message;
    }
    sent.put(nextNumber, message);
    budget.earn(WEIGHT);
    long mostBytes = to.excerpt.likelyBytes(ids.size());
    Address detour = detours.find(to.server);
    message.detoured = detour != null;
    network.send(
        detour != null ? detour : map.server(to.server).address(),
        new ReadIds(nextNumber++, to.indexId, to.excerpt.excerpt, ids, mostBytes, to.bulky));
  }

  /** A short reply takes less to handle than waking the loop would. */
  private void handOver(Address from, ReadReply reply) {
    if (!reply.bulky() && reply.findings().size() <= FEW_IDS_PER_SERVER) {
      loop.executeHere(() -> receive(from, reply));
    } else {
      loop.execute(() -> receive(from, reply));
    }
  }

  private void receive(Address from, ReadReply reply) {
    maps.heard(from, reply.mapVersion());
    Sent message = takeSent(reply.number());
    if (message == null) {
      return;
    }
    Replies own = replies.computeIfAbsent(message.to.server, _ -> new Replies());
    own.lastNanos = loop.nowNanos();
    if (message.debt != null) {
      message.debt.settle();
    }
    if (!message.to.bulky && !message.held() && !message.detoured) {
      long tookNanos = Math.min(watched.nowNanos() - message.atNanos, SLOWEST_USUAL);
      usualNanos += (tookNanos - usualNanos) / MESSAGES_AVERAGED;
      own.usualNanos += (tookNanos - own.usualNanos) / MESSAGES_AVERAGED_EACH;
    }
    if (!reply.held().isEmpty()) {
      List<Lookup> held = reply.held().stream().map(message.lookups::get).toList();
      var sequel = new Sent(message.to, watched.nowNanos(), held);
      sequel.places = reply.held();
      sequel.detoured = message.detoured;
      held.stream().filter(message::isAwaitedBy).forEach(lookup -> lookup.awaited = sequel);
      sent.put(ReadReply.sequel(reply.number()), sequel);
    }
    ClusterMap map = maps.current();
    for (int i = 0; i < message.lookups.size(); i++) {
      Lookup lookup = message.lookups.get(i);
      ReadResult finding = reply.findings().get(message.held() ? message.places.get(i) : i);
      if (lookup.open() && finding != null) {
        if (finding instanceof ReadResult.Found(Listing listing) && lookup.wanted.namesAVersion()) {
          cache.put(listing, lookup.read.excerpt.number);
        }
        answer(map, lookup, message, finding);
      } else if (message.isAwaitedBy(lookup)) {
        lookup.read.askAgain(lookup);
      }
    }
    message.lookups.forEach(lookup -> ask(map, lookup.read));
    startThoseThatFit(map);
    flush(map);
  }

  /** A sequel that has overtaken its reply takes that one's place. */
  private @Nullable Sent takeSent(long number) {
    Sent message = sent.remove(number);
    return message == null && number < 0 ? sent.remove(ReadReply.sequel(number)) : message;
  }

  private void answer(ClusterMap map, Lookup lookup, Sent message, ReadResult result) {
    if (!(result instanceof ReadResult.Unconfirmed)) {
      lookup.read.accept(lookup, result);
    } else if (message.isAwaitedBy(lookup)) {
      if (lookup.tries < map.groupOf(lookup.hash).inSync().size()) {
        route(map, lookup);
      } else {
        lookup.dueNanos =
            watched.nowNanos() + Math.min(lookup.tries * Timing.MILLI, allowanceNanos());
        lookup.refused = true;
        postponed.add(lookup);
      }
    }
  }

  private void unreachable(Address address) {
    ClusterMap map = maps.current();
    var lost = new ArrayList<Sent>();
    sent.values()
        .removeIf(
            each ->
                !each.detoured
                    && map.server(each.to.server).address().equals(address)
                    && lost.add(each));
    if (!lost.isEmpty()) {
      detector.unreachable(address);
    }
    for (Sent message : lost) {
      message.lookups.stream()
          .filter(Lookup::open)
          .forEach(each -> answer(map, each, message, ReadResult.UNCONFIRMED));
    }
    flush(map);
  }

  private void sweep() {
    ClusterMap map = maps.current();
    long realNanos = loop.nowNanos();
    for (PendingRead read : List.copyOf(reads)) {
      if (map.hasDeleted(read.indexId)) {
        read.finish();
      } else if (hasExpired(read, realNanos)) {
        read.expire();
      }
    }
    reads.removeIf(read -> read.done.isDone());
    long now = watched.nowNanos();
    sent.values().removeIf(message -> message.retried && now - message.atNanos > FORGOTTEN);
    sent.values().forEach(message -> retryIfOverdue(map, message, now));
    for (Lookup lookup : postponed) {
      if (lookup.open() && now >= lookup.dueNanos) {
        retry(map, lookup);
      }
    }
    postponed.removeIf(lookup -> !lookup.open() || now >= lookup.dueNanos);
    startThoseThatFit(map);
    flush(map);
    sweeping = !reads.isEmpty();
    if (sweeping) {
      watched.checkAfter(POLICY.checkNanos(budget.slack()), this::sweep);
    }
  }

  private boolean hasExpired(PendingRead read, long nowNanos) {
    read.deadline.leaveOutPause(nowNanos);
    if (read.takeProgressed()
        || (read.deadline.hasPassed(nowNanos) && awaitsItsTurn(read, nowNanos))) {
      read.deadline.renew(nowNanos);
    }
    return read.deadline.hasPassed(nowNanos);
  }

  /** Whether some of its ids wait at a server that is answering others. */
  private boolean awaitsItsTurn(PendingRead read, long nowNanos) {
    for (Sent message : sent.values()) {
      Replies replied = replies.get(message.to.server);
      if (replied != null
          && nowNanos - replied.lastNanos < read.deadline.patienceNanos / 2
          && !message.held()
          && message.lookups.stream()
              .anyMatch(each -> each.read.equals(read) && each.open() && !each.refused)) {
        return true;
      }
    }
    return false;
  }

  /** A large read takes long wherever it goes, so it is given longer and makes nobody slow. */
  private void retryIfOverdue(ClusterMap map, Sent message, long now) {
    if (message.retried && (message.debt != null || message.detoured)) {
      return;
    }
    int server = message.to.server;
    Address address = map.server(server).address();
    long ageNanos = (now - message.atNanos) / (message.to.bulky ? BULKY_TIMES : 1);
    boolean plain = !message.to.bulky && !message.held() && !message.detoured;
    if (plain && message.debt == null && ageNanos >= OWED_AFTER + 2 * usualNanos) {
      message.debt = detector.overdue(address);
    }
    if (message.retried
        || !(message.held()
            ? now - message.atNanos >= HELD_ALLOWANCE
            : hedges(
                server,
                message.detoured ? PeerState.HEALTHY : detector.stateOf(address),
                ageNanos))) {
      return;
    }
    List<Lookup> waiting = message.lookups.stream().filter(message::isAwaitedBy).toList();
    budget.spend(waiting.isEmpty() || message.held() ? 0 : WEIGHT);
    message.retried = true;
    waiting.forEach(lookup -> retry(map, lookup));
  }

  private boolean hedges(int server, PeerState state, long ageNanos) {
    if (ageNanos < POLICY.eager().nanos(usualNanos, 1)) {
      return false;
    }
    Replies replied = replies.get(server);
    long quietNanos =
        replied == null ? ageNanos : Math.min(ageNanos, loop.nowNanos() - replied.lastNanos);
    boolean stuck = ageNanos >= POLICY.stuckNanos();
    var read = new Pending(Kind.READ, 1, ageNanos, quietNanos, usualNanos, true, stuck, false);
    Decision decision = POLICY.decide(read, state, budget.funds());
    return decision == Decision.HEDGE || decision == Decision.FAIL_OVER;
  }

  /** An id that no member has answered for must not keep the rest of its read from being asked. */
  private void retry(ClusterMap map, Lookup lookup) {
    Group group = map.groupOf(lookup.hash);
    lookup.read.putLast(group.id(), map.ranges());
    if (lookup.tries >= group.inSync().size() && lookup.read.hasUnasked()) {
      lookup.read.askAgain(lookup);
      ask(map, lookup.read);
    } else {
      route(map, lookup);
    }
  }

  private long allowanceNanos() {
    return POLICY.thrifty().nanos(usualNanos, 2);
  }
}
