package io.evenkeel.fanout;

import io.evenkeel.fanout.Protocol.Probe;
import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.CallException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Request;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Asks servers, and keeps track of which have fallen silent.
 *
 * <p>Time here is <em>watched</em> time, which advances only as this node ticks. So a pause of this
 * node makes no other look late.
 */
final class Peers {
  /** How long a server that owes an answer may say nothing before it is probed. */
  private static final int QUIET_MILLIS = 25;

  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PROBE_PERIOD = Duration.ofSeconds(1);
  private static final Duration PROBE_PAUSE = Duration.ofMillis(100);

  private final Loop loop;
  private final Calls calls;
  private final MapSource maps;
  private final Map<Integer, Long> doubtedSinceMillis = new HashMap<>();
  private final Map<Integer, Long> heardAtMillis = new HashMap<>();
  private final Outages outages;
  private final Patience patience;
  private final Laggards laggards = new Laggards();
  private long watchedMillis;

  Peers(Loop loop, Calls calls, MapSource maps) {
    this.loop = loop;
    this.calls = calls;
    this.maps = maps;
    patience = new Patience(loop);
    outages = new Outages(loop, patience);
  }

  Laggards laggards() {
    return laggards;
  }

  Outages outages() {
    return outages;
  }

  Address self() {
    return calls.self();
  }

  ClusterMap map() {
    return maps.current();
  }

  long watchedMillis() {
    return watchedMillis;
  }

  void advance(long millis) {
    watchedMillis += millis;
  }

  /** Calls exactly one of the two back on the loop. The second learns whether time ran out. */
  void ask(
      int server,
      Request<Reply> request,
      boolean costly,
      Consumer<Reply> replied,
      Consumer<Boolean> failed) {
    Address address = map().server(server).address();
    long askedAtMillis = watchedMillis;
    if (!costly) {
      laggards.asked(server, askedAtMillis);
    }
    calls
        .call(address, request, ANSWER_TIMEOUT)
        .whenComplete(
            (reply, failure) ->
                loop.execute(
                    () -> {
                      if (!costly) {
                        laggards.ended(server, askedAtMillis);
                      }
                      if (reply == null) {
                        failed.accept(noteFailure(server, Futures.cause(failure)));
                      } else {
                        maps.heard(address, reply.newestMap());
                        heardAtMillis.put(server, watchedMillis);
                        replied.accept(reply);
                      }
                    }));
  }

  private boolean noteFailure(int server, Throwable failure) {
    CallException.Kind kind =
        failure instanceof CallException call ? call.kind() : CallException.Kind.FAILED;
    if (kind == CallException.Kind.UNREACHABLE) {
      heardAtMillis.remove(server);
      doubt(server);
      doubtedSinceMillis.merge(server, watchedMillis - patience.millis(), Math::min);
    }
    return kind == CallException.Kind.TIMED_OUT;
  }

  /** Probes the server until it answers, unless it was heard from a moment ago. */
  void doubt(int server) {
    Long heard = heardAtMillis.get(server);
    boolean quiet = heard == null || watchedMillis - heard >= QUIET_MILLIS;
    if (quiet && doubtedSinceMillis.putIfAbsent(server, watchedMillis) == null) {
      probe(server);
    }
  }

  /** Whether it is silent or a laggard, so that its work goes to others if they can take it. */
  boolean isAvoided(int server) {
    return isSilent(server) || laggards.contains(server);
  }

  /** Whether it has been silent for three times as long as usual, that many times over. */
  boolean isLongSilent(int server, int times) {
    return isDoubtedFor(
        server, (int) Math.min(patience.limitMillis(), patience.millis() * Math.pow(3, times)));
  }

  int limitMillis() {
    return patience.limitMillis();
  }

  /** Whether its work is given up, if nobody else can take it. */
  boolean isLost(int server) {
    return doubtedSinceMillis.containsKey(server) && isDoubtedFor(server, patience.limitMillis());
  }

  private boolean isSilent(int server) {
    return doubtedSinceMillis.containsKey(server) && isDoubtedFor(server, patience.millis());
  }

  private void probeAnswered(int server) {
    if (isSilent(server) && !isLost(server)) {
      patience.falseAlarm();
    }
    doubtedSinceMillis.remove(server);
    heardAtMillis.put(server, watchedMillis);
  }

  private boolean isDoubtedFor(int server, int millis) {
    Long since = doubtedSinceMillis.get(server);
    return since != null && watchedMillis - since >= millis;
  }

  private void probe(int server) {
    ServerInfo info = map().server(server);
    if (info.state() == ServerInfo.State.GONE) {
      return;
    }
    // A late answer counts too, or a server whose every answer is late would stay lost.
    var reply = calls.call(info.address(), new Probe(), ANSWER_TIMEOUT);
    reply.thenRunAsync(() -> probeAnswered(server), loop);
    CompletableFuture.anyOf(reply, loop.after(PROBE_PERIOD))
        .whenComplete(
            (answer, _) -> {
              if (answer == null) {
                loop.schedule(PROBE_PAUSE, () -> probeIfDoubted(server));
              }
            });
  }

  private void probeIfDoubted(int server) {
    if (doubtedSinceMillis.containsKey(server)) {
      probe(server);
    }
  }
}
