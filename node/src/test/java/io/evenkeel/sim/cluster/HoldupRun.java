package io.evenkeel.sim.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.http.SimHttp.Call;
import io.evenkeel.sim.HashOrder;
import io.evenkeel.sim.SimNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A run of whole nodes in which nothing fails. Routers are idle for up to 40 s, and then a router
 * or a server stands still for under a second, while two requests are sent for each of many fresh
 * ids. Links are quick and no clock drifts, so requests that are over 10 ms apart must take effect
 * in order, or be refused. One whose body comes after the other request may take either place.
 */
final class HoldupRun extends SeededRun {
  static final String CHECKED = "pairs of requests checked";
  static final String PASSED = "requests that gave way to a later one";

  private static final int ROUNDS = 8;
  private static final int PAIRS = 40;
  private static final int LEAST_GAP_MILLIS = 15;

  private enum Verb {
    INDEX,
    DELETE,
    UPDATE,
    /** With {@code doc_as_upsert}. */
    MERGE,
    /** With an {@code upsert} that has a further field. */
    UPSERT
  }

  private final ApiIndex index = new ApiIndex("jobs", 0, 0);
  private final ApiClient client = new ApiClient(cluster);
  private int ids;

  HoldupRun(long seed, Consumer<String> trace) {
    super(seed, trace, WholeNodes::new);
    HashOrder.follow(world);
  }

  @Override
  void play() {
    index.create(cluster, operator);
    client.awaitGreen();
    for (int round = 0; round < ROUNDS; round++) {
      playRound();
    }
  }

  private void playRound() {
    RouterProcess idle = cluster.any(cluster.routers);
    RouterProcess other = cluster.any(cluster.routers);
    var pairs = new ArrayList<Pair>();
    for (int i = 0; i < PAIRS; i++) {
      pairs.add(new Pair("job-" + ids++));
    }
    world.runFor(Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(40_000)));
    pairs.forEach(pair -> pair.prepare(other));
    SimNode paused = random.nextInt(3) == 0 ? idle.node : cluster.any(cluster.servers).node;
    int pauseMillis = random.nextInt(50, pick(250, 600, 950));
    trace.accept("%s writes while %s pauses for %d ms".formatted(idle, paused.self(), pauseMillis));
    paused.pause();
    pairs.forEach(pair -> pair.send(idle, other, random.nextInt(LEAST_GAP_MILLIS, pauseMillis)));
    world.runFor(Duration.ofMillis(pauseMillis));
    paused.resume();
    cluster.await(
        () -> pairs.stream().allMatch(Pair::hasEnded), RECOVERY_LIMIT, () -> "no reply: " + pairs);
    world.runFor(Duration.ofSeconds(1));
    pairs.forEach(pair -> pair.check(other));
  }

  private Answer ask(RouterProcess router, Call call) {
    var answers = new ArrayList<Answer>();
    router.http.send(call, () -> false, answers::add);
    cluster.await(() -> !answers.isEmpty(), RECOVERY_LIMIT, () -> call + " has no reply");
    return answers.getFirst();
  }

  private static ObjectNode object() {
    return JsonNodeFactory.instance.objectNode();
  }

  private final class Pair {
    private final String id;
    private final Write first;
    private final Write second;
    private JsonNode before;
    private int gapMillis;
    private boolean slowBody;

    Pair(String id) {
      this.id = id;
      first = new Write(id);
      second = new Write(id);
    }

    void prepare(RouterProcess router) {
      if (random.nextBoolean()) {
        before = object().put("number", 0).put("title", "old");
        Answer answer = ask(router, new Call("PUT", "/jobs/_doc/" + id, before.toString()));
        Violation.unless(answer.status() == 201, () -> "a lone write got " + answer);
      }
    }

    void send(RouterProcess firstRouter, RouterProcess secondRouter, int gapMillis) {
      this.gapMillis = gapMillis;
      slowBody = first.verb != Verb.DELETE && random.nextInt(6) == 0;
      boolean givesUp = !slowBody && random.nextInt(3) == 0;
      Runnable body = first.sendHead(firstRouter);
      world.after(Duration.ofMillis(slowBody ? 2L * gapMillis : 0), body);
      world.after(
          Duration.ofMillis(gapMillis),
          () -> {
            first.hungUp = givesUp && first.answer == null;
            second.sendHead(secondRouter).run();
          });
    }

    boolean hasEnded() {
      return (first.hungUp || first.answer != null) && second.answer != null;
    }

    /** The listing must be what the two leave, in the order in which they were sent. */
    void check(RouterProcess router) {
      Answer got = ask(router, new Call("GET", "/jobs/_doc/" + id, ""));
      Violation.unless(got.json().has("found"), () -> "a get got " + got);
      JsonNode stored = got.json().get("_source");
      List<JsonNode> allowed = new ArrayList<>();
      first.outcomes(before).forEach(between -> allowed.addAll(second.outcomes(between)));
      if (slowBody) {
        Violation.unless(!first.isSuperseded(), () -> this + ", before the first one's body");
        second.outcomes(before).forEach(between -> allowed.addAll(first.outcomes(between)));
      }
      Violation.unless(allowed.contains(stored), () -> this + " left " + stored);
      tally.count(CHECKED);
      if (first.answer != null && (first.answer.status() == 429 || first.isSuperseded())) {
        tally.count(PASSED);
      }
    }

    @Override
    public String toString() {
      return "%s was %s. %s, and %d ms later %s".formatted(id, before, first, gapMillis, second);
    }
  }

  /** Null stands for no listing. Few fields and values are used, so that writes often agree. */
  private final class Write {
    private final Verb verb = cluster.any(List.of(Verb.values()));
    private final ObjectNode fields =
        object().put(cluster.any(List.of("number", "base")), pick(0, 1, 2));
    private final ObjectNode upsert = fields.deepCopy().put("title", "new");
    private final Call call;
    private Answer answer;
    private boolean hungUp;

    Write(String id) {
      ObjectNode update = object().set("doc", fields);
      String url = "/jobs/_update/" + id;
      call =
          switch (verb) {
            case INDEX -> new Call("PUT", "/jobs/_doc/" + id, fields.toString());
            case DELETE -> new Call("DELETE", "/jobs/_doc/" + id, "");
            case UPDATE -> new Call("POST", url, update.toString());
            case MERGE -> new Call("POST", url, update.put("doc_as_upsert", true).toString());
            case UPSERT -> new Call("POST", url, update.set("upsert", upsert).toString());
          };
    }

    Runnable sendHead(RouterProcess router) {
      return router.http.sendHead(call, () -> hungUp, reply -> answer = hungUp ? null : reply);
    }

    boolean isSuperseded() {
      return answer.json().path("_seq_no").asLong() == (1L << 53) - 1;
    }

    /**
     * What it can have left of that listing, given its reply. It is empty if the reply is wrong.
     */
    List<JsonNode> outcomes(JsonNode old) {
      var states = new ArrayList<JsonNode>();
      boolean unknown = answer == null || answer.status() == 500;
      boolean finds = old != null || verb != Verb.UPDATE;
      if (unknown || List.of(409, 429, 503).contains(answer.status())) {
        states.add(old);
      }
      if (unknown || (answer.json().has("result") && finds) || (answer.status() == 404 && !finds)) {
        states.add(applyTo(old));
      }
      return states;
    }

    private JsonNode applyTo(JsonNode old) {
      JsonNode merged = old == null ? null : old.<ObjectNode>deepCopy().setAll(fields);
      return switch (verb) {
        case INDEX -> fields;
        case DELETE -> null;
        case UPDATE -> merged;
        case MERGE -> old == null ? fields : merged;
        case UPSERT -> old == null ? upsert : merged;
      };
    }

    @Override
    public String toString() {
      return "%s %s got %s".formatted(call.method(), call.body(), answer);
    }
  }
}
