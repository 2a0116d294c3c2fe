package io.evenkeel.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The alias "jobs" has gone from "old" to "new", and the router has yet to hear so. */
class MovedAliasTest {
  private static final String ALIAS = "{\"jobs\": {}}";

  private final List<String> applied = new ArrayList<>();
  private final PlayedCluster cluster = new PlayedCluster(this::write, _ -> ReadResult.ABSENT);
  private Runnable afterAWrite = () -> {};

  @BeforeEach
  void createIndexes() {
    cluster.createIndex("old", ALIAS);
    cluster.createIndex("new", "{}");
    cluster.createIndex("other", "{}");
  }

  @Test
  void aListingWithANewFieldFollowsTheAliasAndLeavesTheOldMappingAlone() {
    moveAlias();

    cluster.apply(List.of(put("jobs", "{\"pay\":1}")));

    assertThat(applied).containsExactly("new {\"pay\":1}");
    assertThat(cluster.index("old").definition()).doesNotContain("pay");
  }

  @Test
  void aBulkOfTwoNamesDoesNotCreateTheIndexThatTheAliasHasJustLeft() {
    afterAWrite =
        () -> {
          afterAWrite = () -> {};
          moveAlias();
          cluster.deleteIndex("old");
        };

    cluster.apply(List.of(put("other", "{}"), put("jobs", "{}")));

    assertThat(applied).containsExactly("other {}", "new {}");
    assertThat(cluster.map().indexes()).extracting(IndexInfo::name).doesNotContain("old");
  }

  @Test
  void writesToTheAliasAndToItsNewIndexKeepTheirOrder() {
    moveAlias();

    cluster.apply(List.of(put("new", "{}"), put("jobs", "{ }"), put("new", "{  }")));

    assertThat(applied).containsExactly("new {}", "new { }", "new {  }");
  }

  @Test
  void aDynamicFieldDuringEveryTryCostsAWriteNoMore() {
    moveAlias();
    var sent = new AtomicInteger();
    cluster.onArriving(
        () -> {
          if (sent.incrementAndGet() < 20) {
            cluster.addDynamicField("new", "field" + sent);
          }
        });

    cluster.apply(List.of(put("jobs", "{}")));

    assertThat(applied).containsExactly("new {}");
    assertThat(sent).hasValue(2);
  }

  @Test
  void aDynamicFieldDoesNotHideTheMoveBeforeIt() {
    cluster.addDynamicField("old", "before");
    moveAlias();
    cluster.addDynamicField("old", "after");

    cluster.apply(List.of(put("jobs", "{}")));

    assertThat(applied).containsExactly("new {}");
  }

  @Test
  void aBulkWithARefusedListingFollowsAnAliasThatMovesWhileItIsSent() {
    cluster.onArriving(this::moveAlias);

    cluster.apply(List.of(put("jobs", "{\"n\": [1, \"bad\"]}"), put("jobs", "{}")));

    assertThat(applied).containsExactly("new {}");
  }

  private void moveAlias() {
    cluster.setAliases("old", "{}");
    cluster.setAliases("new", ALIAS);
  }

  private WriteResult write(WriteOp op) {
    applied.add(cluster.map().index(op.indexId()).name() + " " + new String(op.source(), UTF_8));
    afterAWrite.run();
    return new WriteResult.Written(WriteResult.Effect.CREATED, 1, 1, 1, 3);
  }

  private static Action put(String name, String listing) {
    Bytes body = Bytes.of(listing.getBytes(UTF_8));
    return new Action(Action.Type.INDEX, name, "1", Condition.NONE, body, 0);
  }
}
