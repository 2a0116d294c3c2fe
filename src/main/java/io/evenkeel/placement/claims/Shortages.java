package io.evenkeel.placement.claims;

import com.carrotsearch.hppc.LongObjectHashMap;
import io.evenkeel.placement.limits.Claim;
import io.evenkeel.placement.limits.Needs;
import io.evenkeel.replication.Placer.Waiter;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SequencedSet;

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
    int unanswered;
    boolean waking;

    boolean lacks(long need) {
      Line line = lines.get(need);
      return line != null && line.closedBy != 0;
    }
  }

  private final Loop loop;
  private final Map<Integer, Server> servers = new HashMap<>();
  private long refusals;

  public Shortages(Loop loop) {
    this.loop = loop;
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
    wakeNext(server);
  }

  synchronized void asked(int id, int claims) {
    server(id).unanswered += claims;
  }

  /** Takes the answer to so many claims, which lacked these needs. */
  synchronized void answered(int id, int claims, List<Long> unmet) {
    Server server = server(id);
    server.unanswered -= claims;
    long refusal = ++refusals;
    var closed = new ArrayList<Line>();
    for (long need : unmet) {
      Line line = line(server, need);
      if (server.open.remove(line)) {
        line.closedBy = refusal;
        closed.add(line);
      }
    }
    if (!closed.isEmpty()) {
      loop.schedule(LONGEST_CLOSURE, () -> reopen(id, closed, refusal));
    }
    wakeNext(server);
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
    wakeNext(server);
  }

  /** One at a time, because only its try shows whether a waiter has claims to make. */
  private void wakeNext(Server server) {
    while (!server.waking && server.unanswered < MOST_UNANSWERED && !server.open.isEmpty()) {
      Line line = server.open.removeFirst();
      Waiter next = line.waiters.poll();
      if (next == null) {
        server.lines.remove(line.need);
        continue;
      }
      server.open.addLast(line);
      if (!next.isOver()) {
        server.waking = true;
        var _ = next.wake().thenRun(() -> tried(server));
      }
    }
  }

  private synchronized void tried(Server server) {
    server.waking = false;
    wakeNext(server);
  }

  private Server server(int id) {
    return servers.computeIfAbsent(id, _ -> new Server());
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
