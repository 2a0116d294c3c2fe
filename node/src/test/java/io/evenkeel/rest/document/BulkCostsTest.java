package io.evenkeel.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.query.script.ScriptText;
import io.evenkeel.query.script.UpdateScript;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.Bytes;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Small bulks that could take a long time or much memory. Every stored listing has 400 kB. */
class BulkCostsTest {
  private static final byte[] LARGE =
      ("{\"text\":\"" + " ".repeat(400_000) + "\"}").getBytes(UTF_8);

  private static final String GROW = "def t = ctx._source.text; t += t; ctx._source.text = t + t";

  private final PlayedCluster cluster =
      new PlayedCluster(this::write, id -> new ReadResult.Found(large(id)));
  private final List<String> sent = new ArrayList<>();
  private long mostChargedBytes;
  private long leastChargedBytes = Long.MAX_VALUE;

  @BeforeEach
  void createIndex() {
    cluster.createIndex("jobs", "{}");
  }

  @Test
  void newFieldsWaitForTheCoordinatorsOnlyOnce() {
    cluster.stopCoordinators();

    assertThat(apply(4, Action.Type.INDEX, i -> i < 3 ? "{\"pay" + i + "\": 1}" : "{}"))
        .containsExactly(503, 503, 503, 200);
    assertThat(cluster.unansweredChanges()).isEqualTo(1);
  }

  @Test
  void updatesOfMoreThanFitsAreChargedAPartAtATime() {
    assertThat(apply(200, Action.Type.UPDATE, _ -> "{\"doc\": {\"pay\": 1}}")).containsOnly(200);
    assertThat(leastChargedBytes).isGreaterThan(LARGE.length);
    assertThat(cluster.memory().usedBytes()).isZero();
  }

  @Test
  void updatesAreRefusedOnceTheListingsThatTheyShowFillTheMemory() {
    assertThat(apply(200, Action.Type.UPDATE, _ -> "{\"doc\": {}, \"_source\": true}"))
        .startsWith(200)
        .endsWith(429);
    assertThat(cluster.memory().usedBytes()).isLessThan(cluster.memory().capacityBytes());
  }

  @Test
  void listingsWithManyTimesTheirSizeInWordsAreChargedAndSentAFewAtATime() {
    cluster.define(
        "jobs",
        """
        {"settings": {"analysis": {"tokenizer": {"grams": {"type": "ngram", "max_gram": 20}},
          "analyzer": {"default": {"tokenizer": "grams"}}}}}
        """);
    String numbers = IntStream.range(10_000, 11_000).boxed().toList().toString();

    assertThat(apply(40, Action.Type.INDEX, _ -> "{\"text\": \"" + numbers + "\"}"))
        .containsOnly(200);
    assertThat(sent).isEqualTo(IntStream.range(0, 40).mapToObj(i -> "id" + i).toList());
    assertThat(leastChargedBytes).isPositive();
    assertThat(mostChargedBytes).isLessThan(4 << 20);
    assertThat(cluster.memory().usedBytes()).isZero();
  }

  @Test
  void whatScriptsAddIsChargedAndSentAFewAtATime() {
    assertThat(apply(30, Action.Type.UPDATE, _ -> "{\"script\": \"" + GROW + "\"}"))
        .containsOnly(200);

    assertThat(sent).isEqualTo(IntStream.range(0, 30).mapToObj(i -> "id" + i).toList());
    assertThat(mostChargedBytes).isBetween(16L << 20, 32L << 20);
    assertThat(cluster.memory().usedBytes()).isZero();
  }

  @Test
  void aScriptWhoseListingHasNoRoomIsRefused() {
    cluster.memory().new Claim().add(cluster.memory().capacityBytes() - 4L * LARGE.length);

    assertThat(apply(1, Action.Type.UPDATE, _ -> "{\"script\": \"" + GROW + "\"}"))
        .containsExactly(429);
    assertThat(sent).isEmpty();
  }

  @Test
  void anUpdateByQuerySendsWhatItsScriptHasMadeBeforeItMakesMore() {
    String lastFails = GROW + "; if (ctx._id == 'id7') { ctx.op = 'fail' }";
    cluster
        .rewrites("jobs")
        .edit(
            IntStream.range(0, 8).mapToObj(i -> large("id" + i)).toList(),
            _ -> true,
            cluster.starts(),
            new UpdateScript(new ScriptText(lastFails, StrictJson.newObject())));

    assertThat(sent).hasSize(6);
  }

  private static Listing large(String id) {
    return new Listing(1, 0, id, LARGE, 1, false, 1, 1, 1, Owner.of(0));
  }

  private List<Integer> apply(int count, Action.Type type, IntFunction<String> body) {
    List<Action> actions =
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    new Action(
                        type,
                        "jobs",
                        "id" + i,
                        Condition.NONE,
                        Bytes.of(body.apply(i).getBytes(UTF_8)),
                        0))
            .toList();
    return cluster.apply(actions).stream().map(ActionResult::status).toList();
  }

  private WriteResult write(WriteOp op) {
    sent.add(op.id());
    mostChargedBytes = Math.max(mostChargedBytes, cluster.memory().usedBytes());
    leastChargedBytes = Math.min(leastChargedBytes, cluster.memory().usedBytes());
    return new WriteResult.Written(WriteResult.Effect.UPDATED, 2, 2, 1, 3);
  }
}
