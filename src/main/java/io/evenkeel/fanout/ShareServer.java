package io.evenkeel.fanout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.fanout.Protocol.AskShares;
import io.evenkeel.fanout.Protocol.Probe;
import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.replication.ShareGuard;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.wire.Codec;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's side of a search: answers the shares that it may, and refuses the rest. */
public final class ShareServer {
  private static final Logger LOG = LoggerFactory.getLogger(ShareServer.class);
  private static final Counter SEARCHES =
      Counter.builder()
          .name("evenkeel_share_searches")
          .help("Plans run on this server, covers included")
          .withoutExemplars()
          .register();
  private static final Counter FRAMES =
      Counter.builder()
          .name("evenkeel_share_frames")
          .help("Frames answered by this server")
          .withoutExemplars()
          .register();

  /**
   * Where frames run. Costly ones have their own threads, so that cheap ones never wait for them.
   */
  public record Threads(Executor cheap, Executor costly) {}

  private final ShareIndex index;
  private final ShareGuard guard;
  private final MapWait mapWait;

  private ShareServer(ShareIndex index, ShareGuard guard, MapWait mapWait) {
    this.index = index;
    this.guard = guard;
    this.mapWait = mapWait;
  }

  /**
   * Has frames refused until they are served. A frame that the process could not read yet would be
   * dropped, and its sender would wait out the timeout for a server that now answers probes.
   */
  public static void refuseFramesForNow() {
    Codec.accept(AskShares.class);
    Codec.accept(Protocol.AskRange.class);
  }

  public static void serve(
      Loop loop, Calls calls, MapSource maps, ShareIndex index, ShareGuard guard, Threads threads) {
    var server = new ShareServer(index, guard, new MapWait(loop, maps));
    calls.serve(Probe.class, Runnable::run, CompletableFuture::completedFuture);
    calls.serve(
        AskShares.class,
        Runnable::run,
        ask -> server.answerOn(ask.frame().costly() ? threads.costly : threads.cheap, ask));
  }

  private CompletableFuture<Reply> answerOn(Executor executor, AskShares ask) {
    return completedFuture(ask)
        .thenComposeAsync(
            _ ->
                mapWait.asOf(
                    ask.frame(), ask.groups(), executor, map -> completedFuture(answer(ask, map))),
            executor);
  }

  /**
   * If a lease ends during the search, the answers cannot be unmixed, so it starts over without.
   */
  private Reply answer(AskShares ask, ClusterMap asOf) {
    List<Plan> plans = ask.frame().decodeJobs().stream().map(Job::ownersPlan).toList();
    List<Integer> groups = allowed(ask.groups(), asOf);
    while (!groups.isEmpty()) {
      try (ShareIndex.Snapshot snapshot =
          index.open(asOf, groups.stream().map(group -> new Share(group, ask.owner())).toList())) {
        List<Integer> searched = without(groups, snapshot.refused());
        List<Answer> answers = searched.isEmpty() ? List.of() : run(plans, snapshot);
        groups = allowed(searched, asOf);
        if (groups.size() == searched.size()) {
          return mapWait.reply(asOf, answers, without(ask.groups(), searched));
        }
      }
    }
    return mapWait.reply(asOf, List.of(), ask.groups());
  }

  private static List<Answer> run(List<Plan> plans, ShareIndex.Snapshot snapshot) {
    List<Answer> answers = new ArrayList<>(plans.size());
    for (Plan plan : plans) {
      try {
        var writer = new AnswerWriter(new Glossary());
        writer.begin(plan);
        snapshot.search(plan, writer);
        writer.end();
        answers.add(Answer.of(plan, writer.finish().read(0, plan)));
      } catch (ApiException failure) {
        answers.add(Answer.failed(failure));
      } catch (UncheckedIOException damage) {
        throw damage; // The fault is this server's, so the others should cover the whole frame.
      } catch (RuntimeException failure) {
        LOG.warn("A search failed", failure);
        answers.add(
            Answer.failed(
                new ApiException(500, "search_phase_execution_exception", failure.toString())));
      }
    }
    SEARCHES.inc(plans.size());
    FRAMES.inc();
    return answers;
  }

  private List<Integer> allowed(List<Integer> groups, ClusterMap asOf) {
    return groups.stream().filter(group -> guard.canAnswer(group, asOf.version())).toList();
  }

  private static List<Integer> without(List<Integer> groups, List<Integer> removed) {
    return removed.isEmpty()
        ? groups
        : groups.stream().filter(group -> !removed.contains(group)).toList();
  }
}
