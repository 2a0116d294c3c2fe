package io.evenkeel.rest.document;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.Json;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.rest.index.Replanning;
import io.evenkeel.runtime.Permit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How many tries a read takes while its index changes. */
class StaleCatalogTest {
  private final PlayedCluster cluster = new PlayedCluster(_ -> null, _ -> ReadResult.ABSENT);
  private final Indexes indexes = cluster.indexes();
  private final List<OpenIndex> tried = new ArrayList<>();

  @BeforeEach
  void createIndex() {
    cluster.createIndex("old", "{\"jobs\": {}}");
  }

  @Test
  void aNewFieldDuringEveryTryCostsASearchOneMore() {
    assertThat(searchWhileFieldsCome(() -> completedFuture(tried.size())).resultNow()).isEqualTo(2);
    assertThat(tried.getLast().info().definition()).contains("field1");
  }

  @Test
  void aSearchThatEveryNewFieldChangesIsRefusedAfterTenTries() {
    var result = searchWhileFieldsCome(() -> failedFuture(new Replanning.Outdated("jobs")));

    assertThat(result.exceptionNow()).isInstanceOf(Replanning.Outdated.class);
    assertThat(tried).hasSize(10);
  }

  @Test
  void aGetIsNotRepeatedForANewField() {
    assertThat(indexes.reading("jobs", index -> completedFuture(addField(index))).resultNow())
        .isOne();
  }

  @Test
  void aGetFollowsAnAliasWhoseIndexIsReplacedUnderItTwice() {
    var read =
        indexes.reading(
            "jobs",
            index -> {
              tried.add(index);
              if (tried.size() <= 2) {
                cluster.deleteIndex(index.name());
                cluster.createIndex("new-" + tried.size(), "{\"jobs\": {}}");
              }
              return completedFuture(index.name());
            });

    assertThat(read.resultNow()).isEqualTo("new-2");
  }

  private CompletableFuture<Integer> searchWhileFieldsCome(
      Supplier<CompletableFuture<Integer>> end) {
    return new Replanning(
            indexes,
            () -> indexes.named("jobs").thenApply(List::of),
            used -> indexes.isCurrent(used.getFirst()))
        .run(
            used -> {
              addField(used.getFirst());
              return end.get();
            });
  }

  private int addField(OpenIndex index) {
    tried.add(index);
    var mappings = Json.object();
    mappings.putObject("properties").putObject("field" + tried.size()).put("type", "long");
    indexes.proposeMappings(index, mappings, Permit.ALWAYS);
    return tried.size();
  }
}
