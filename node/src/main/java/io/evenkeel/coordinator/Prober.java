package io.evenkeel.coordinator;

import io.evenkeel.map.Bypass;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.Probe;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.CallException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which servers are down. Servers send no heartbeats here: the leader asks a bounded
 * number each round, first those whose state disagrees with what their groups have decided, and
 * then the next few in turn, which catches a group that died whole. The answers also tell what the
 * groups have committed.
 */
final class Prober {
  private static final int SUSPECTS_PER_ROUND = 200;
  private static final int OTHERS_PER_ROUND = 50;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /**
   * A server that most of its peers have evicted needs less proof than one that only the
   * coordinators miss.
   */
  private static final long EVICTED_SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long REFUSING_NANOS = Duration.ofSeconds(4).toNanos();

  /** By then its peers, however patient, would have evicted it if they could not hear it either. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(8).toNanos();

  /** Any answer shows that a server is up again, and nothing waits for one that is down. */
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(5);

  private final Loop loop;
  private final Bypass calls;
  private final Consumer<Command> submit;
  private final BiPredicate<ServerInfo, Probe.Reply> onReply;
  private final Map<Replica, Long> silentSinceNanos = new HashMap<>();
  private final Set<Integer> asked = new HashSet<>();
  private final BitSet unreachable = new BitSet();
  private final List<LogPosition> commits = new ArrayList<>();
  private int suspectCursor;
  private int cursor;

  /** {@code onReply} is given each answer of the run that was asked, and says whether it counts. */
  Prober(
      Loop loop,
      Bypass calls,
      Consumer<Command> submit,
      BiPredicate<ServerInfo, Probe.Reply> onReply) {
    this.loop = loop;
    this.calls = calls;
    this.submit = submit;
    this.onReply = onReply;
  }

  void round(Census census) {
    loop.requireInLoop();
    ClusterMap map = census.map();
    int servers = map.servers().size();
    silentSinceNanos.keySet().removeIf(run -> !map.server(run.server()).replica().equals(run));
    for (int i = 0, found = 0; i < servers && found < SUSPECTS_PER_ROUND; i++) {
      suspectCursor = (suspectCursor + 1) % servers;
      ServerInfo server = map.server(suspectCursor);
      if (isSuspect(server, census)) {
        probe(server, census);
        found++;
      }
    }
    for (int i = Math.min(OTHERS_PER_ROUND, Math.ceilDiv(servers, 2)); i > 0; i--) {
      cursor = (cursor + 1) % servers;
      probe(map.server(cursor), census);
    }
  }

  /** The commits that servers have told of since the last call. */
  List<LogPosition> takeCommits() {
    loop.requireInLoop();
    List<LogPosition> taken = List.copyOf(commits);
    commits.clear();
    return taken;
  }

  /** Whether the server's last probe was refused, and did not merely time out. */
  boolean isUnreachable(int server) {
    return unreachable.get(server);
  }

  private static boolean isRefusal(@Nullable Throwable failure) {
    return failure != null
        && Futures.cause(failure) instanceof CallException call
        && call.kind() == CallException.Kind.UNREACHABLE;
  }

  private boolean isSuspect(ServerInfo server, Census census) {
    return server.live()
        ? census.isBehind(server.id()) || silentSinceNanos.containsKey(server.replica())
        : server.state() == ServerInfo.State.DOWN && census.isInSyncAnywhere(server.id());
  }

  private void probe(ServerInfo server, Census census) {
    if (server.state() != ServerInfo.State.GONE && asked.add(server.id())) {
      long patience = patienceNanos(server.id(), census);
      long askedNanos = loop.nowNanos();
      Replies.onLoop(
          calls
              .call(server.address(), new Probe(), server.live() ? TIMEOUT : LONG_TIMEOUT)
              .whenCompleteAsync(
                  (_, failure) -> unreachable.set(server.id(), isRefusal(failure)), loop),
          loop,
          reply ->
              weigh(
                  server,
                  census,
                  reply,
                  counted -> answered(server, counted, askedNanos, patience)));
      if (silentSinceNanos.containsKey(server.replica())
          && patience == SILENCE_NANOS
          && census.isInSyncAnywhere(server.id())) {
        awaitLateAnswer(server);
      }
    }
  }

  /** Its peers keep a server whose answers come through a long queue, so those count here too. */
  private void awaitLateAnswer(ServerInfo server) {
    Replies.onLoop(
        calls.call(server.address(), new Probe(), LONG_TIMEOUT),
        loop,
        reply -> {
          if (reply != null && reply.bootId() == server.bootId()) {
            silentSinceNanos.remove(server.replica());
          }
        });
  }

  /**
   * Changes to indexes wait for every server that is up. So if no group has a server in sync, and
   * it answers only through another coordinator, that counts as silence while the servers miss it.
   */
  private void weigh(
      ServerInfo server,
      Census census,
      Probe.@Nullable Reply reply,
      Consumer<Probe.@Nullable Reply> then) {
    if (reply == null || census.isInSyncAnywhere(server.id()) || !calls.misses(server.address())) {
      then.accept(reply);
    } else {
      Replies.onLoop(
          IndirectProbes.miss(server.id(), census, calls),
          loop,
          missed -> then.accept(Boolean.TRUE.equals(missed) ? null : reply));
    }
  }

  private long patienceNanos(int server, Census census) {
    if (census.isBehind(server) && (isUnreachable(server) || census.isMostlyEvicted(server))) {
      return EVICTED_SILENCE_NANOS;
    }
    return isUnreachable(server) ? REFUSING_NANOS : SILENCE_NANOS;
  }

  private void answered(
      ServerInfo server, Probe.@Nullable Reply reply, long askedNanos, long patienceNanos) {
    asked.remove(server.id());
    boolean answers =
        reply != null && reply.bootId() == server.bootId() && onReply.test(server, reply);
    if (reply != null && answers) {
      commits.addAll(reply.commits());
    }
    if (answers || !server.live()) {
      silentSinceNanos.remove(server.replica());
    }
    // Silence is timed between two questions, so a pause of this node alone convicts nobody.
    boolean convincing =
        answers
            || (server.live()
                && askedNanos - silentSinceNanos.computeIfAbsent(server.replica(), _ -> askedNanos)
                    >= patienceNanos);
    if (convincing && answers != server.live()) {
      submit.accept(new Command.MarkServer(server.replica(), answers));
    }
  }
}
