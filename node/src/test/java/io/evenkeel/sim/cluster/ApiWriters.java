package io.evenkeel.sim.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.http.SimHttp.Call;
import io.evenkeel.sim.cluster.Attempt.Kind;
import io.evenkeel.sim.cluster.RaceHistory.Look;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Clients that write through the API. None waits for another, and some hang up. */
final class ApiWriters {
  static final String HUNG_UP = "writes without a reply";
  static final String NOOPS = "updates that changed nothing";
  static final String BY_QUERY = "listings deleted by query";

  private static final List<Kind> KINDS =
      List.of(
          Kind.INDEX, Kind.INDEX, Kind.INDEX, Kind.CREATE, Kind.UPDATE, Kind.MERGE, Kind.DELETE);
  private static final List<Kind> EXTERNAL_KINDS =
      List.of(Kind.EXTERNAL, Kind.EXTERNAL, Kind.EXTERNAL_DELETE);
  private static final Set<Integer> REFUSALS = Set.of(404, 409, 429, 503);

  /** A write as a bulk names it. On its own, it has the parameters in its URL. */
  private record Action(RaceHistory id, Attempt write, ObjectNode parameters, String body) {
    String verb() {
      return write.deletes()
          ? "delete"
          : write.isPartial() ? "update" : write.kind == Kind.CREATE ? "create" : "index";
    }

    String lines() {
      return "{\"%s\":%s}\n%s"
          .formatted(
              verb(), parameters.deepCopy().put("_id", id.id), body.isEmpty() ? "" : body + "\n");
    }

    Call alone(ApiIndex index) {
      String endpoint = write.isPartial() || write.kind == Kind.CREATE ? verb() : "doc";
      String query =
          parameters
              .propertyStream()
              .map(each -> each.getKey() + "=" + each.getValue().asText())
              .collect(Collectors.joining("&"));
      return new Call(
          write.deletes() ? "DELETE" : "POST",
          "/%s/_%s/%s?%s".formatted(index.name, endpoint, id.id, query),
          body);
    }
  }

  private final SimCluster cluster;
  private final RandomGenerator random;
  private final ApiClient client;
  private final Tally tally;

  ApiWriters(SimCluster cluster, ApiClient client, Tally tally) {
    this.cluster = cluster;
    this.client = client;
    this.tally = tally;
    random = cluster.random();
  }

  /** Writes a contested id in some way, perhaps in a bulk with others. */
  void write(ApiIndex index, RaceHistory id) {
    int way = random.nextInt(20);
    if (way == 0) {
      deleteByQuery(index, id);
    } else if (way < 4 && !isExternal(index, id)) {
      updateNothing(index, id);
    } else if (way < 9) {
      Stream<RaceHistory> others = Stream.generate(() -> cluster.any(index.contested)).limit(3);
      bulk(
          index, Stream.concat(Stream.of(id), others).map(each -> anyAction(index, each)).toList());
    } else {
      writeAlone(index, id);
    }
  }

  /** Writes a contested id in some way, by the endpoint for one listing. */
  void writeAlone(ApiIndex index, RaceHistory id) {
    Action action = anyAction(index, id);
    send(
        index,
        action.alone(index),
        List.of(action.write),
        answer -> answered(action, answer.status(), answer.json()));
  }

  /** Writes all the ids in one way, in one bulk. */
  void writeAll(ApiIndex index, List<RaceHistory> ids, Kind kind, Supplier<String> titles) {
    if (!ids.isEmpty()) {
      bulk(index, ids.stream().map(id -> action(id, kind, titles.get())).toList());
    }
  }

  String anyTitle() {
    return ApiIndex.WORDS.stream()
        .filter(_ -> random.nextBoolean())
        .collect(Collectors.joining(" "));
  }

  private static boolean isExternal(ApiIndex index, RaceHistory id) {
    return index.contested.indexOf(id) % 4 == 3;
  }

  private Action anyAction(ApiIndex index, RaceHistory id) {
    Kind kind = cluster.any(isExternal(index, id) ? EXTERNAL_KINDS : KINDS);
    Action action = action(id, kind, anyTitle());
    Attempt known = id.lastKnown();
    if (action.write.isExternal()) {
      // With gaps, since a delete by query takes the next version.
      action.parameters.put("version", 10 * action.write.number).put("version_type", "external");
    } else if (known != null
        && kind != Kind.CREATE
        && kind != Kind.MERGE
        && random.nextInt(4) == 0) {
      action.write.condition = known;
      action.parameters.put("if_seq_no", known.seqNo).put("if_primary_term", known.term);
    }
    return action;
  }

  private Action action(RaceHistory id, Kind kind, String title) {
    Attempt write = id.send(kind, now());
    ObjectNode source = object().put("number", write.number).put("tag", id.id + "#" + write.number);
    if (!write.isPartial()) {
      write.base = write.number;
      source.put("base", write.base).put("key", id.id).put("title", title);
      source.put("kind", id.id.substring(0, id.id.indexOf('-')));
    }
    JsonNode body = write.isPartial() ? object().set("doc", source) : source;
    return new Action(id, write, object(), write.deletes() ? "" : body.toString());
  }

  private void bulk(ApiIndex index, List<Action> actions) {
    String body = actions.stream().map(Action::lines).collect(Collectors.joining());
    send(
        index,
        new Call("POST", "/" + index.name + "/_bulk", body),
        actions.stream().map(Action::write).toList(),
        answer -> {
          for (int i = 0; i < actions.size(); i++) {
            JsonNode item = answer.json().path("items").path(i).path(actions.get(i).verb());
            answered(actions.get(i), item.path("status").asInt(answer.status()), item);
          }
        });
  }

  private void answered(Action action, int status, JsonNode reply) {
    if (reply.has("result")) {
      action.id.acknowledged(action.write, reply, now());
      tally.count(action.write.refusal == 0 ? Tally.ACKNOWLEDGED : Tally.SUPERSEDED);
    } else {
      action.write.refusal = REFUSALS.contains(status) ? status : 0;
      failed(action.id, status, reply, action.write.sentNanos);
    }
  }

  private void failed(RaceHistory id, int status, JsonNode reply, long sentNanos) {
    String type = reply.at("/error/type").asText();
    Violation.unless(
        REFUSALS.contains(status) || (status == 500 && !type.equals("exception")),
        () -> "a write of " + id.id + " got " + status + " " + reply);
    if (status == 404) {
      id.absent(new Look("an update that got " + type, false, sentNanos, now()));
    }
    tally.count("writes failed with " + status);
  }

  private void updateNothing(ApiIndex index, RaceHistory id) {
    long sentNanos = now();
    String body = "{\"doc\":{\"key\":\"%s\"}}".formatted(id.id);
    send(
        index,
        new Call("POST", "/" + index.name + "/_update/" + id.id, body),
        List.of(),
        answer -> {
          if (answer.json().path("result").asText().equals("noop")) {
            id.foundUnchanged(answer.json(), new Look("an update", false, sentNanos, now()));
            tally.count(NOOPS);
          } else {
            failed(id, answer.status(), answer.json(), sentNanos);
          }
        });
  }

  private void deleteByQuery(ApiIndex index, RaceHistory id) {
    Attempt write = id.send(Kind.DELETE_BY_QUERY, now());
    String body = "{\"query\":{\"term\":{\"key\":\"%s\"}}}".formatted(id.id);
    send(
        index,
        new Call("POST", "/" + index.name + "/_delete_by_query", body),
        List.of(write),
        answer -> {
          if (answer.json().path("deleted").asInt() > 0) {
            write.wasCurrent(write.sentNanos, now());
            tally.count(BY_QUERY);
          } else if (answer.status() != 500) {
            Violation.unless(
                answer.status() == 200 || REFUSALS.contains(answer.status()),
                () -> "a delete by query got " + answer);
            write.refusal = answer.status();
          }
          if (answer.status() == 200 && answer.json().required("total").asInt() == 0) {
            id.absent(new Look("a delete by query", false, write.sentNanos, now()));
          }
        });
  }

  private void send(ApiIndex index, Call call, List<Attempt> writes, Consumer<Answer> then) {
    Runnable end = () -> writes.forEach(write -> write.endedNanos = now());
    ApiClient.Connection connection =
        client.send(
            call,
            answer -> {
              end.run();
              if (index.open) {
                then.accept(answer);
              }
            },
            () -> {
              end.run();
              tally.add(HUNG_UP, writes.size());
            });
    writes.forEach(write -> write.router = connection.router);
    if (random.nextInt(6) == 0) {
      Duration patience = Duration.ofMillis(random.nextBoolean() ? 10 : 5_000);
      cluster.world.after(cluster.upTo(patience), connection::hangUp);
    }
  }

  private long now() {
    return cluster.world.nowNanos();
  }

  private static ObjectNode object() {
    return JsonNodeFactory.instance.objectNode();
  }
}
