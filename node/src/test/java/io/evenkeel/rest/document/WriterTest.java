package io.evenkeel.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.Condition;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The servers are played by this test, which fails the first write to X and takes all others. */
class WriterTest {
  private final List<String> sent = Collections.synchronizedList(new ArrayList<>());
  private int firstStatus = 429;
  private ReadResult stored = ReadResult.ABSENT;

  @ParameterizedTest
  @CsvSource({"429, 429", "503, 503", "500, 503", "409, 200"})
  void aDeleteFarLaterInABulkDoesNotOvertakeAWriteThatTheClientWillResend(int first, int second) {
    firstStatus = first;
    var actions = new ArrayList<>(List.of(action(Action.Type.INDEX, "X", "{}")));
    for (int i = 0; i < 12_000; i++) {
      actions.add(action(Action.Type.INDEX, "other" + i, "{}"));
    }
    actions.add(action(Action.Type.DELETE, "X", ""));

    List<Integer> statuses = apply(actions);

    assertThat(statuses).startsWith(first).endsWith(second);
    assertThat(statuses.subList(1, 12_001)).containsOnly(200);
    assertThat(Collections.frequency(sent, "X")).isEqualTo(second == 200 ? 2 : 1);
  }

  @Test
  void anUpdateIsNotJudgedByAListingThatLacksTheRefusedWriteBeforeIt() {
    assertThat(
            apply(
                List.of(
                    action(Action.Type.INDEX, "X", "{}"),
                    action(Action.Type.UPDATE, "X", "{\"doc\": {}}"),
                    action(Action.Type.INDEX, "X", "not JSON"),
                    action(Action.Type.DELETE, "X", ""))))
        .containsExactly(429, 429, 400, 429);
  }

  @ParameterizedTest
  @CsvSource({"alias, 429", "other, 200"})
  void aFailedWriteHoldsBackItsIdInItsOwnIndexOnly(String name, int status) {
    var servers = new PlayedCluster(this::write, _ -> stored);
    servers.createIndex("jobs", "{\"alias\": {}}");
    servers.createIndex("other", "{}");
    Bytes upsert = Bytes.of("{\"doc\": {}, \"upsert\": {}}".getBytes(UTF_8));

    assertThat(
            servers.apply(
                List.of(
                    action(Action.Type.INDEX, "X", "{}"),
                    new Action(Action.Type.UPDATE, name, "X", Condition.NONE, upsert, 0))))
        .extracting(ActionResult::status)
        .containsExactly(429, status);
  }

  @Test
  void aWriteDoesNotOvertakeAnUpdateWhoseReadFailed() {
    stored = ReadResult.UNCONFIRMED;

    assertThat(
            apply(
                List.of(
                    action(Action.Type.UPDATE, "Y", "{\"doc\": {}, \"upsert\": {}}"),
                    action(Action.Type.DELETE, "Y", ""))))
        .containsExactly(503, 503);
    assertThat(sent).isEmpty();
  }

  @Test
  void aListingIsJudgedByTheFieldBeforeItEvenAfterAnEarlierSlicesRefusal() {
    var actions = new ArrayList<Action>();
    actions.add(action(Action.Type.INDEX, "misfit", "{\"n\": [1, \"bad\"]}"));
    for (int i = 0; i < 5_000; i++) {
      actions.add(action(Action.Type.INDEX, "other" + i, "{}"));
    }
    actions.add(action(Action.Type.INDEX, "A", "{\"zip\": \"SW1\"}"));
    actions.add(action(Action.Type.INDEX, "B", "{\"zip\": [10001, \"SW1\"]}"));

    assertThat(apply(actions)).startsWith(400).endsWith(200, 200);
  }

  @Test
  void andEvenIfTheCheckOfTheListingsBeforeItStoppedEarly() {
    var servers = new PlayedCluster(this::write, _ -> stored);
    servers.createIndex("jobs", "{}");
    servers.define(
        "jobs",
        """
        {"mappings": {"properties": {"text": {"type": "text", "analyzer": "grams"}}},
         "settings": {"analysis": {"analyzer": {"grams": {"tokenizer": "grams"}},
           "tokenizer": {"grams": {"type": "ngram", "min_gram": 1, "max_gram": 9}}}}}""");
    String text =
        new Random(1).ints(3_000, 0, 10_000).mapToObj(Integer::toString).collect(joining());
    var actions = new ArrayList<Action>();
    for (int i = 0; i < 10; i++) {
      actions.add(action(Action.Type.INDEX, "wordy" + i, "{\"text\": \"" + text + "\"}"));
    }
    actions.add(action(Action.Type.INDEX, "A", "{\"zip\": \"SW1\"}"));
    for (int i = 0; i < 25; i++) { // Enough bytes for a second thread to check the last.
      actions.add(action(Action.Type.INDEX, "large" + i, "{" + " ".repeat(100_000) + "}"));
    }
    actions.add(action(Action.Type.INDEX, "B", "{\"zip\": [10001, \"SW1\"]}"));

    assertThat(servers.apply(actions)).extracting(ActionResult::status).containsOnly(200);
  }

  private List<Integer> apply(List<Action> actions) {
    var servers = new PlayedCluster(this::write, _ -> stored);
    servers.createIndex("jobs", "{}");
    return servers.apply(actions).stream().map(ActionResult::status).toList();
  }

  private WriteResult write(WriteOp op) {
    sent.add(op.id());
    return op.id().equals("X") && Collections.frequency(sent, "X") == 1
        ? new WriteResult.Failed(firstStatus, "some_exception", "some reason")
        : new WriteResult.Written(WriteResult.Effect.UPDATED, 1, 1, 1, 3);
  }

  static Action action(Action.Type type, String id, String body) {
    return new Action(type, "jobs", id, Condition.NONE, Bytes.of(body.getBytes(UTF_8)), 0);
  }
}
