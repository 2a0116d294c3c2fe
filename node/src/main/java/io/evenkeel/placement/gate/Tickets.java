package io.evenkeel.placement.gate;

import io.evenkeel.map.MapSource;
import io.evenkeel.placement.bank.Claim;
import io.evenkeel.placement.bank.Needs;
import io.evenkeel.placement.gate.GateProtocol.Answer;
import io.evenkeel.placement.gate.GateProtocol.Ask;
import io.evenkeel.placement.gate.GateProtocol.Cancel;
import io.evenkeel.placement.gate.GateProtocol.Item;
import io.evenkeel.placement.gate.GateProtocol.Subject;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/** Makes a leader's claims on other servers, and gives them back. Thread-safe. */
public final class Tickets {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** The claims that one change needs, by server. It may need none. */
  public record Ticket(
      long number, Subject subject, Map<Integer, Claim> claims, GateProtocol.Purpose purpose) {}

  /** What came of asking. A server that did not answer granted nothing. */
  public static final class Answers {
    private final Map<Long, Integer> grants = new HashMap<>();
    private final Map<Long, Set<Long>> obstacles = new HashMap<>();

    private final Map<Long, Integer> rooms = new HashMap<>();

    /** How many such claims would have fitted, if it was refused only as a choice. Otherwise 0. */
    public int room(Ticket ticket) {
      return rooms.getOrDefault(ticket.number, 0);
    }

    public boolean granted(Ticket ticket) {
      return grants.getOrDefault(ticket.number, 0) == ticket.claims.size();
    }

    /** False if its only server has said that it does not fit. */
    public boolean mayHoldRoom(Ticket ticket) {
      return !obstacles.containsKey(ticket.number) || ticket.claims.size() > 1;
    }

    /** The needs for which it was refused. */
    public Set<Long> obstacles(Ticket ticket) {
      return obstacles.getOrDefault(ticket.number, Set.of());
    }

    private Answers(List<Answer> answers) {
      for (Answer answer : answers) {
        answer.granted().forEach(ticket -> grants.merge(ticket, 1, Integer::sum));
        for (GateProtocol.Obstacle each : answer.obstacles()) {
          obstacles.computeIfAbsent(each.ticket(), _ -> new HashSet<>()).addAll(each.needs());
          rooms.put(each.ticket(), each.room());
        }
      }
    }
  }

  private final Calls calls;
  private final Network network;
  private final MapSource maps;
  private final Shortages shortages;
  private final AtomicLong numbers;

  /** The first number must be random, so that no two leaders or boots use the same. */
  public Tickets(
      Calls calls, Network network, MapSource maps, Shortages shortages, long firstNumber) {
    this.shortages = shortages;
    this.calls = calls;
    this.network = network;
    this.maps = maps;
    numbers = new AtomicLong(firstNumber);
  }

  public Ticket issue(Subject subject, Map<Integer, Claim> claims) {
    return issue(subject, claims, GateProtocol.Purpose.OTHER);
  }

  public Ticket issue(Subject subject, Map<Integer, Claim> claims, GateProtocol.Purpose purpose) {
    return new Ticket(numbers.getAndIncrement(), subject, claims, purpose);
  }

  /** Asks all their servers at once. It never fails. */
  public CompletableFuture<Answers> ask(List<Ticket> tickets) {
    var replies = new ArrayList<CompletableFuture<Answer>>();
    forEachServer(tickets, (server, items) -> replies.add(ask(server, items)));
    return Futures.all(replies).thenApply(Answers::new);
  }

  private CompletableFuture<Answer> ask(int server, List<Item> items) {
    shortages.asked(server, items.size());
    return calls
        .call(maps.current().server(server).address(), new Ask(calls.self(), items), TIMEOUT)
        .handle(
            (answer, _) -> {
              List<List<Long>> unmet =
                  answer == null
                      ? List.of(List.of(Needs.ANY))
                      : answer.obstacles().stream().map(GateProtocol.Obstacle::needs).toList();
              shortages.answered(server, items.size(), unmet);
              return answer == null ? new Answer(List.of(), List.of()) : answer;
            });
  }

  /** Gives back whatever was granted for these, unless its change has landed. */
  public void cancel(List<Ticket> tickets) {
    forEachServer(
        tickets,
        (server, items) ->
            network.send(
                maps.current().server(server).address(),
                new Cancel(items.stream().map(Item::ticket).toList())));
  }

  private static void forEachServer(List<Ticket> tickets, BiConsumer<Integer, List<Item>> send) {
    var byServer = new TreeMap<Integer, List<Item>>();
    for (Ticket ticket : tickets) {
      ticket.claims.forEach(
          (server, claim) ->
              byServer
                  .computeIfAbsent(server, _ -> new ArrayList<>())
                  .add(new Item(ticket.number, ticket.subject, claim, ticket.purpose)));
    }
    byServer.forEach(send);
  }
}
