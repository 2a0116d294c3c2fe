package io.evenkeel.sim.cluster;

import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.http.SimHttp.Call;
import io.evenkeel.map.Seal;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.HashOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Deletes indexes under faults. Each client deletes one index of its own, once. When it has been
 * answered or has given up, it writes to that name again, and all that is acknowledged must stay.
 */
final class DeletionRun extends SeededRun {
  static final String MADE = "deletions made";
  static final String REFUSED = "deletions refused";
  static final String GIVEN_UP = "deletions given up";
  static final String KEPT = "later writes found";

  private static final int MOST_CLIENTS = 30;

  private final ApiClient api = new ApiClient(cluster);
  private final List<String> mustStay = new ArrayList<>();
  private int clients;

  DeletionRun(long seed, Consumer<String> trace) {
    super(seed, trace, WholeNodes::new);
    HashOrder.follow(world);
  }

  @Override
  void play() {
    cluster.awaitRest(RECOVERY_LIMIT);
    cluster.repeat(700, () -> loaded(this::addClient));
    sufferFaults();
    api.awaitReplies();
    cluster.await(
        () -> Seal.in(cluster.map().registry()).isEmpty(), RECOVERY_LIMIT, () -> "a seal stays");
    api.awaitGreen();
    for (String listing : mustStay) {
      api.send(
          new Call("GET", listing, ""),
          answer -> Violation.unless(answer.status() == 200, () -> listing + " got " + answer),
          () -> {});
      tally.count(KEPT);
    }
    api.awaitReplies();
  }

  private void addClient() {
    if (clients < MOST_CLIENTS) {
      var client = new Client("d" + clients++);
      client.write("first", () -> world.after(cluster.upTo(Duration.ofSeconds(3)), client::delete));
    }
  }

  /** They go on taking writes from the routers on their side, and hear of no deletion. */
  private void cutOffServers() {
    var side = new ArrayList<Address>();
    cluster.servers.forEach(server -> side.add(server.address));
    cluster.routers.stream()
        .filter(_ -> random.nextBoolean())
        .forEach(each -> side.add(each.address));
    Duration lasting = cluster.upTo(Duration.ofSeconds(12));
    for (Address one : cluster.addresses()) {
      for (Address other : cluster.addresses()) {
        if (side.contains(one) != side.contains(other)) {
          world.cut(one, other);
          world.after(lasting, () -> world.mend(one, other));
        }
      }
    }
  }

  private final class Client {
    private final String index;
    private boolean waiting;

    Client(String index) {
      this.index = index;
    }

    void delete() {
      Call call =
          random.nextBoolean()
              ? new Call("DELETE", "/" + index, "")
              : SnapshotRun.call(
                  "POST",
                  "/_aliases",
                  "{'actions': [{'remove_index': {'index': '%s'}}]}".formatted(index));
      if (index.equals("d3")) {
        cutOffServers();
      }
      waiting = true;
      var connection = api.send(call, this::answered, this::goOn);
      switch (random.nextInt(3)) {
        case 0 -> world.after(cluster.upTo(Duration.ofMillis(pick(20, 2_000))), connection::hangUp);
        // A proxy hides this close, and its next write must not count as simultaneous.
        case 1 -> world.after(cluster.upTo(Duration.ofMillis(1_530)).plusMillis(20), this::goOn);
        default -> {}
      }
    }

    private void answered(Answer answer) {
      trace.accept("the deletion of " + index + " got " + answer);
      if (answer.status() == 429 || answer.status() == 503) {
        mustStay.add(listing("first"));
        tally.count(REFUSED);
      } else if (answer.status() == 200) {
        tally.count(MADE);
      }
      writeAgain();
    }

    private void goOn() {
      tally.add(GIVEN_UP, waiting ? 1 : 0);
      writeAgain();
    }

    private void writeAgain() {
      if (waiting) {
        waiting = false;
        for (int i = 0; i < 6; i++) {
          String id = "later" + i;
          write(id, () -> mustStay.add(listing(id)));
        }
      }
    }

    void write(String id, Runnable acknowledged) {
      api.send(
          new Call("PUT", listing(id), "{}"),
          answer -> {
            if (answer.status() == 200 || answer.status() == 201) {
              acknowledged.run();
            }
          },
          () -> {});
    }

    private String listing(String id) {
      return "/" + index + "/_doc/" + id;
    }
  }
}
