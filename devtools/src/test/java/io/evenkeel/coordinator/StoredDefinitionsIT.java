package io.evenkeel.coordinator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.local.LocalCluster;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No definition that is proposed, or that the map already holds, ends a node. */
class StoredDefinitionsIT {
  private static final Duration LIMIT = Duration.ofMinutes(3);

  @Test
  void whatCouldNotBeReadBackIsRefused() {
    try (var cluster = TestCluster.start(2, 1)) {
      cluster.send("PUT", "/jobs/_doc/1", "{\"grade\": 1}").orThrow();
      String item = "{\"index\": {\"_index\": \"acme\\ud83d\"}}\n{}\n";
      assertThat(cluster.send("POST", "/_bulk", item).text()).contains("invalid_index_name");
      assertThat(addAliases(cluster, "'alias': 'acme\\ud83d'")).contains("invalid_alias_name");
      String names = IntStream.range(0, 70).mapToObj("'b%d'"::formatted).collect(joining(","));
      String filter = "{'terms': {'grade': [" + "1,".repeat(7300) + "1]}}";
      assertThat(addAliases(cluster, "'aliases': [" + names + "], 'filter': " + filter))
          .contains("must fit in one request");
      assertThat(cluster.send("GET", "/_alias", "").text())
          .isEqualTo("{\"jobs\":{\"aliases\":{}}}");
    }
  }

  @Test
  void anUnreadableDefinitionFailsOnlyItsOwnIndexAndLosesNothing() {
    try (var cluster = TestCluster.start(3, 1)) {
      String listings = "{\"index\": {}}\n{\"title\": \"nurse\"}\n".repeat(50);
      for (String index : List.of("kept", "sound", "twice", "garbled")) {
        cluster.send("POST", "/" + index + "/_bulk", listings).orThrow();
      }
      cluster.send("PUT", "/kept/_alias/board", "").orThrow();
      restartWith(
          cluster.local(),
          Map.of(
              "kept", text -> text.replace("\"text\"", "\"prose\""),
              "twice", text -> text.replaceFirst("}$", ",\"aliases\":{\"a?\":{},\"a?\":{}}}"),
              "garbled", _ -> "{"));
      assertThat(Wait.until(LIMIT, () -> onlyProblemsAreDefinitions(cluster))).isTrue();

      assertNursesAreIn(cluster, "sound");
      assertNursesAreIn(cluster, "twice");
      assertThat(cluster.send("GET", "/_cluster/health", "").text()).contains("[kept]", "prose");
      assertThat(cluster.send("GET", "/_cat/indices", "").orThrow().text()).contains("kept");
      for (String path :
          List.of("/kept/_search", "/board/_doc/1", "/k*/_count", "/kept/_mapping")) {
        assertThat(cluster.send("GET", path, "").text()).contains("cannot read the definition");
      }
      assertThat(cluster.send("PUT", "/board/_doc/1", "{}").status()).isEqualTo(503);
      cluster.send("PUT", "/later/_doc/1?refresh=true", "{\"pay\": 1}").orThrow();
      cluster.send("DELETE", "/garbled", "").orThrow();

      restartWith(cluster.local(), Map.of("kept", text -> text.replace("\"prose\"", "\"text\"")));
      cluster.local().awaitRecovery(LIMIT);
      assertNursesAreIn(cluster, "board");
    }
  }

  private static boolean onlyProblemsAreDefinitions(TestCluster cluster) {
    var problems = cluster.send("GET", "/_cluster/health", "").json().path("problems");
    return !problems.isEmpty()
        && problems
            .valueStream()
            .allMatch(each -> each.asText().contains("cannot read the definition"));
  }

  private static String addAliases(TestCluster cluster, String options) {
    String body = "{'actions': [{'add': {'index': 'jobs', " + options + "}}]}";
    return cluster.send("POST", "/_aliases", body.replace('\'', '"')).text();
  }

  /** A server that is still building the index is named, and its listings are not counted. */
  private static void assertNursesAreIn(TestCluster cluster, String index) {
    String count = "/" + index + "/_count?q=title:nurse";
    assertThat(
            Wait.until(
                LIMIT, () -> cluster.send("GET", count, "").json().path("count").asInt() == 50))
        .as(index)
        .isTrue();
  }

  /** Changes the definitions of those indexes in the newest log, as another release might have. */
  private static void restartWith(LocalCluster local, Map<String, UnaryOperator<String>> changes) {
    local.down();
    LogStore store =
        IntStream.range(0, LocalCluster.COORDINATORS)
            .mapToObj(i -> storeOf(local, i))
            .max(
                Comparator.<LogStore>comparingInt(each -> each.last().term())
                    .thenComparingLong(each -> each.last().index()))
            .orElseThrow();
    List<Command> updates =
        store.replayAll(3).map().indexes().stream()
            .filter(index -> changes.containsKey(index.name()))
            .map(index -> update(index, changes.get(index.name())))
            .toList();
    store.rewrite();
    LargeDefinitionsTest.append(store, updates);
    local.startAll();
  }

  private static Command update(IndexInfo index, UnaryOperator<String> change) {
    return new Command.UpdateIndex(
        index.id(), index.mappingVersion(), change.apply(index.definition()));
  }

  private static LogStore storeOf(LocalCluster local, int coordinator) {
    var file = new RecordFile(new FileDisk(local.node(RaftMember.name(coordinator)).data()));
    var identity = (Stored.Identity) file.read().getFirst().decode();
    return LogStore.open(file, identity.clusterId(), coordinator);
  }
}
