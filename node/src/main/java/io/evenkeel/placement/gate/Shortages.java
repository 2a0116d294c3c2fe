package io.evenkeel.placement.gate;

import com.carrotsearch.hppc.LongObjectHashMap;
import io.evenkeel.placement.bank.Claim;
import io.evenkeel.placement.bank.Needs;
import io.evenkeel.replication.Placer.Waiter;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows its servers to be short of, and the writes that wait for each {@linkplain
 * Needs need}. A refusal closes the need's line, and then no write asks for it. The server's word
 * opens it, and the line is woken from its head until the need is refused again. So the cost of a
 * shortage does not depend on how many wait. Thread-safe.
 */
public final class Shortages {
  /**
   * A line opens after this long anyway, in case that word was lost or the server has restarted.
   */
  static final Duration LONGEST_CLOSURE = Duration.ofMillis(500);

  /** Nobody is woken for a server that has so many claims to answer. */
  private static final int MOST_UNANSWERED = 16;

  /**
   * Most writes lack several things, so many that are woken must wait again. Waking rests for this
   * long whenever one does, and so takes a bounded part of the time however many there are.
   */
  private static final long REST_NANOS = 500_000;

  /** A refused claim costs about so many times as much. */
  private static final int RESTS_PER_REFUSAL = 5;

  private static final long LONGEST_REST_NANOS = Duration.ofMillis(100).toNanos();

  /** It refuses nothing, so its line is always open. */
  private static final int NO_SERVER = -1;

  private static final class Line {
    final long need;
    final PriorityQueue<Waiter> waiters =
        new PriorityQueue<>(1, Comparator.comparing(Waiter::rank));

    /** The number of the refusal that closed it, or 0 while it is open. */
    long closedBy;

    Line(long need) {
      this.need = need;
    }
  }

  private static final class Server {
    final LongObjectHashMap<Line> lines = new LongObjectHashMap<>();
    final SequencedSet<Line> open = new LinkedHashSet<>();
    final int id;
    int unanswered;

    Server(int id) {
      this.id = id;
    }

    boolean lacks(long need) {
      Line line = lines.get(need);
      return line != null && line.closedBy != 0;
    }
  }

  private final Loop loop;

  /** The one whose waiters were last woken is last. */
  private final LinkedHashMap<Integer, Server> servers = new LinkedHashMap<>();

  private boolean waking;
  private long restedAtNanos;
  private long refusals;

  public Shortages(Loop loop) {
    this.loop = loop;
    restedAtNanos = loop.nowNanos();
  }

  /** The first so many of the claim's needs that the server is known to lack. */
  public synchronized List<Long> unmet(int id, Claim claim, int most) {
    Server server = server(id);
    if (server.lines.size() == server.open.size()) {
      return List.of();
    }
    if (server.lacks(Needs.ANY)) {
      return List.of(Needs.ANY);
    }
    return claim.needs(server::lacks, most);
  }

  /** Has the waiter woken when the server may meet that need. */
  public synchronized void await(int id, long need, Waiter waiter) {
    Server server = server(id);
    line(server, need).waiters.add(waiter);
    rest(1);
    wakeNext();
  }

  /** Has a waiter whose try came to nothing woken in its turn. */
  public void awaitTurn(Waiter waiter) {
    await(NO_SERVER, Needs.ANY, waiter);
  }

  synchronized void asked(int id, int claims) {
    server(id).unanswered += claims;
  }

  /** Takes the answer to so many claims, with what each one that was refused lacked. */
  synchronized void answered(int id, int claims, List<List<Long>> unmet) {
    rest(RESTS_PER_REFUSAL * unmet.size());
    Server server = server(id);
    server.unanswered -= claims;
    long refusal = ++refusals;
    var closed = new ArrayList<Line>();
    for (long need : unmet.stream().flatMap(List::stream).toList()) {
      Line line = line(server, need);
      if (server.open.remove(line)) {
        line.closedBy = refusal;
        closed.add(line);
      }
    }
    if (!closed.isEmpty()) {
      loop.schedule(LONGEST_CLOSURE, () -> reopen(id, closed, refusal));
    }
    wakeNext();
  }

  private synchronized void reopen(int id, List<Line> lines, long refusal) {
    met(
        id,
        lines.stream().filter(line -> line.closedBy == refusal).map(line -> line.need).toList());
  }

  /** Takes a server's word that it can meet these needs again. */
  public synchronized void met(int id, List<Long> needs) {
    Server server = server(id);
    for (long need : needs) {
      Line line = line(server, need);
      line.closedBy = 0;
      line.waiters.removeIf(Waiter::isOver);
      server.open.add(line);
    }
    wakeNext();
  }

  private void rest(int times) {
    long now = loop.nowNanos();
    restedAtNanos =
        now + Math.min(Math.max(0, restedAtNanos - now) + times * REST_NANOS, LONGEST_REST_NANOS);
  }

  /** One at a time, because only its try shows whether a waiter has claims to make. */
  private void wakeNext() {
    for (Server server; !waking && (server = nextToWake()) != null; ) {
      long rest = restedAtNanos - loop.nowNanos();
      if (rest > 0) {
        waking = true;
        loop.schedule(Duration.ofNanos(rest), this::rested);
      } else {
        wakeOne(server);
      }
    }
  }

  private @Nullable Server nextToWake() {
    for (Server server : servers.values()) {
      if (server.unanswered < MOST_UNANSWERED && !server.open.isEmpty()) {
        return server;
      }
    }
    return null;
  }

  private void wakeOne(Server server) {
    Line line = server.open.removeFirst();
    Waiter next = line.waiters.poll();
    if (next == null) {
      server.lines.remove(line.need);
      return;
    }
    server.open.addLast(line);
    if (!next.isOver()) {
      waking = true;
      servers.putLast(server.id, server);
      var _ = next.wake().thenRun(this::tried);
    }
  }

  private synchronized void rested() {
    restedAtNanos = loop.nowNanos();
    tried();
  }

  private synchronized void tried() {
    waking = false;
    wakeNext();
  }

  private Server server(int id) {
    return servers.computeIfAbsent(id, Server::new);
  }

  /** A new one is open. */
  private static Line line(Server server, long need) {
    Line line = server.lines.get(need);
    if (line == null) {
      line = new Line(need);
      server.lines.put(need, line);
      server.open.add(line);
    }
    return line;
  }
}
