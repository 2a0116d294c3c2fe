package io.evenkeel.sim.cluster;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A story about where the words of one index are, and what they weigh. */
record Words(BackupScript run) {
  static void play(int servers, int groups, Consumer<Words> events) {
    story(new SimCluster.Shape(3, servers, 1, groups, 3, 2), events).run();
  }

  static BackupScript story(SimCluster.Shape shape, Consumer<Words> events) {
    return new BackupScript(
        _ -> shape,
        run -> {
          run.ok("PUT", "/a", "{'mappings': {'properties': {'title': {'type': 'text'}}}}");
          run.pass(2);
          events.accept(new Words(run));
        });
  }

  /** Sends one bulk, and gives its reply whatever became of the items. */
  JsonNode offer(IntStream ids, IntFunction<String> title) {
    IntFunction<String> action =
        id -> "{'index': {'_id': '%d'}}\n{'title': '%s'}\n".formatted(id, title.apply(id));
    return ask("POST /a/_bulk " + ids.mapToObj(action).collect(joining()));
  }

  void write(IntStream ids, IntFunction<String> title) {
    assertThat(offer(ids, title).findValuesAsText("reason")).as("refusals").isEmpty();
  }

  void refresh() {
    ask("POST /a/_refresh");
    run.pass(3);
  }

  long moved() {
    return ask("GET /_evenkeel/balance").path("moved").asLong();
  }

  JsonNode ask(String request) {
    return run.ok(Caller.LOCAL, request);
  }

  /** The best score for the word in a complete answer. */
  double score(int router, String word) {
    JsonNode answer = run.send(router, Caller.LOCAL, "GET /a/_search?q=title:" + word).get().json();
    assertThat(answer.at("/_shards/failed").asInt(-1)).as("%s", answer).isZero();
    return answer.at("/hits/max_score").asDouble();
  }

  /** What searches find of the word on each of these servers. */
  List<Integer> counts(String word, List<ServerProcess> servers) {
    return servers.stream()
        .map(
            server ->
                ask("GET /a/_count?q=title:%s&preference=_only_nodes:%s".formatted(word, server)))
        .map(answer -> answer.path("count").asInt())
        .toList();
  }

  /** The busiest of these servers against their mean. */
  double ratio(String word, List<ServerProcess> servers) {
    var counts = counts(word, servers).stream().mapToInt(count -> count).summaryStatistics();
    assertThat(counts.getAverage()).as("the mean of a tracked word").isGreaterThan(32);
    return counts.getMax() / counts.getAverage();
  }

  IntStream idsOn(ServerProcess server, int most) {
    JsonNode answer =
        ask("GET /a/_search?size=%d&preference=_only_nodes:%s".formatted(most, server));
    return answer.findValuesAsText("_id").stream().mapToInt(Integer::parseInt);
  }

  /** Returns as soon as the server is in sync in each of its groups. */
  void awaitJoin(ServerProcess server) {
    boolean joined =
        run.world.runUntil(
            () -> {
              ClusterMap map = run.cluster.map();
              var entry = server.entryIn(map);
              return entry != null
                  && map.groupsOf(entry.id()).stream()
                      .allMatch(group -> map.serves(entry.id(), group));
            },
            Duration.ofMinutes(1));
    assertThat(joined).as("%s has joined", server).isTrue();
  }

  /** Returns as soon as all these servers are in sync and answer for their own shares. */
  void awaitTakeover(List<ServerProcess> servers) {
    servers.forEach(this::awaitJoin);
    assertThat(
            run.world.runUntil(
                () -> run.cluster.map().servers().stream().noneMatch(ServerInfo::isReturning),
                Duration.ofMinutes(1)))
        .as("%s have taken over", servers)
        .isTrue();
  }

  List<ServerProcess> servers() {
    return run.cluster.servers;
  }
}
