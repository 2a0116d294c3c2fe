package io.evenkeel.placement.bank;

import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.tools.simulate.ModelServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Some servers' counts and ledgers, with the real bank between them. Word n has the hash n. */
public final class Servers {
  public final SimWorld world;

  /** By server and word. */
  public int[][] counts = {};

  public final List<Ledger> ledgers = new ArrayList<>();
  final List<Server> all = new ArrayList<>();
  Bank bank;

  /** Stands for the version of the map, and for the generation of the only group. */
  long mapVersion;

  public Runnable onRoom = () -> {};

  public Servers(long seed, int[]... counts) {
    world = new SimWorld(seed);
    Arrays.stream(counts).forEach(this::add);
    open(0);
  }

  void add(int[] own) {
    counts = Arrays.copyOf(counts, counts.length + 1);
    counts[counts.length - 1] = own;
    all.add(new Server(all.size()));
    ledgers.add(all.getLast().ledger);
  }

  public void restart(int server) {
    node(server).crash(/* silently= */ false);
    all.set(server, new Server(server));
    ledgers.set(server, all.get(server).ledger);
  }

  public SimNode node(int server) {
    return all.get(server).node;
  }

  /** Any earlier root on another server goes on. */
  public void open(int root, long... dropped) {
    open(root, List.of(), dropped);
  }

  void open(int root, List<Integer> shunned, long... dropped) {
    int[] ids = IntStream.range(0, counts.length).toArray();
    bank = all.get(root).office.open(++mapVersion, ids, shunned, dropped);
  }

  /** Long enough for everything to be said and answered. */
  public void settle() {
    world.runFor(Duration.ofSeconds(8));
  }

  /** Makes the claim up to 1,000 times, and returns how often it was granted. */
  int claimAll(int server, Claim claim) {
    int granted = 0;
    while (granted < 1_000 && ledgers.get(server).claim(claim).isEmpty()) {
      granted++;
    }
    return granted;
  }

  /** Counts a write to a listing that is not moving. */
  public void count(int server, Claim change) {
    apply(counts[server], change);
    all.get(server).changed();
    ledgers.get(server).written(change, 0, 0);
    all.get(server).teller.countsChanged();
  }

  static void apply(int[] counts, Claim change) {
    Arrays.stream(change.gained()).forEach(word -> counts[(int) word]++);
    Arrays.stream(change.lost()).forEach(word -> counts[(int) word]--);
  }

  static Address address(int server) {
    return new Address("teller-" + server, 1);
  }

  final class Server extends ModelServer {
    final SimNode node;
    final Ledger ledger = new Ledger(this);
    final Teller teller;
    final Office office;
    long departedBy;
    Orders told = Orders.NONE;

    /** How long its messages are held up. */
    Duration lag = Duration.ZERO;

    /** False stands for a run that has yet to count its words, and so has none. */
    boolean exact = true;

    private final int[] byWord;

    Server(int id) {
      byWord = counts[id];
      node = world.boot(address(id));
      Post post =
          (to, message, _) -> {
            if (lag.isZero()) {
              node.send(address(to), message);
            } else {
              node.schedule(lag, () -> node.send(address(to), message));
            }
          };
      teller = new Teller(node, post, ledger, this);
      office = new Office(id, node, post);
      node.listen(
          BankMessage.class,
          node,
          (_, message) -> {
            office.receive(message);
            if (message.level() == 0) {
              teller.receive(message);
            }
          });
    }

    @Override
    public int count(long word) {
      return word > 0 && exact ? byWord[(int) word] : 0;
    }

    @Override
    public int[] counts(SteeredWords list) {
      return Arrays.stream(list.hashes()).mapToInt(this::count).toArray();
    }

    @Override
    protected LongStream outside(SteeredWords list) {
      return LongStream.range(1, byWord.length).filter(word -> list.slotOf(word) < 0);
    }

    @Override
    public boolean isExact() {
      return exact;
    }

    @Override
    public long departedBy() {
      return departedBy;
    }

    @Override
    public News takeNews(boolean withSketch) {
      return News.NONE;
    }

    @Override
    public void steer(Means means, Orders orders) {
      told = orders;
    }

    @Override
    public void roomChanged() {
      onRoom.run();
    }
  }
}
