package io.evenkeel.sim.scale;

import static java.util.Comparator.comparingInt;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.store.GroupState;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.Marks;
import io.evenkeel.store.Owner;
import io.evenkeel.tools.corpus.Advert;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The listings that a cluster starts with. Each server gets as many as any other, and the same
 * texts, so every word begins level. A listing is made up again whenever it is read.
 */
public final class Preload {
  /** Beyond the start of the log, so that a new member needs a copy. */
  private static final LogPoint LOADED = new LogPoint(1, 1_000);

  public final TextPool texts;
  public final IndexInfo index;

  /** The numbers of those that clients have since written to. */
  final BitSet written = new BitSet();

  private final ClusterMap map;
  private final List<Rows> byGroup;
  private final int[] nextTextByServer;

  /** By number, which of its group's members serves it. */
  private final byte[] ownersPlaces;

  Preload(ClusterMap map, TextPool texts, int listings) {
    this.map = map;
    this.texts = texts;
    index = map.indexes().getFirst();
    nextTextByServer = new int[map.servers().size()];
    ownersPlaces = new byte[listings];
    int groups = map.groups().size();
    var numbers = Stream.generate(IntStream::builder).limit(groups).toList();
    int[] served = new int[map.servers().size()];
    for (int number = 0; number < listings; number++) {
      Group group = map.groupOf(hashOf(number));
      Integer emptiest = Collections.min(group.members(), comparingInt(id -> served[id]));
      served[emptiest]++;
      ownersPlaces[number] = (byte) group.members().indexOf(emptiest);
      numbers.get(group.id()).add(number);
    }
    byGroup =
        IntStream.range(0, groups)
            .mapToObj(id -> new Rows(map.group(id).members(), numbers.get(id).build().toArray()))
            .toList();
  }

  private static long hashOf(int number) {
    return Hashes.of(Advert.id(number));
  }

  /** Those of the first group that had this one's hashes. */
  Rows firstOf(int group) {
    return of(map.ranges().ancestorOf(group));
  }

  public Rows of(int group) {
    return byGroup.get(group);
  }

  /** One group's listings, in the order of their keys. */
  public final class Rows {
    private final List<Owner> owners;

    /** With the top bit turned, so that signed order is the keys' unsigned order. */
    private final long[] hashes;

    private final int[] numbers;
    private final TextPool.Text[] ownTexts;

    private Rows(List<Integer> members, int[] unsorted) {
      owners = members.stream().map(Owner::of).toList();
      long[] own = Arrays.stream(unsorted).mapToLong(n -> hashOf(n) ^ Long.MIN_VALUE).toArray();
      hashes = Arrays.stream(own).sorted().toArray();
      numbers = new int[own.length];
      for (int i = 0; i < own.length; i++) {
        numbers[Arrays.binarySearch(hashes, own[i])] = unsorted[i];
      }
      ownTexts = new TextPool.Text[own.length];
      Arrays.setAll(ownTexts, row -> texts.at(nextTextByServer[owner(row).server()]++));
    }

    public int size() {
      return numbers.length;
    }

    /**
     * The number of a listing for that owner's n-th hit, or -1. No other owner's hit is the same,
     * nor another of its own from the same start.
     */
    int findable(int owner, int start, int n) {
      int place = owners.indexOf(Owner.of(owner));
      int each = size() / owners.size();
      return place < 0 || n >= each ? -1 : numbers[place * each + (start + n) % each];
    }

    public TextPool.Text text(int row) {
      return ownTexts[row];
    }

    public int number(int row) {
      return numbers[row];
    }

    public long hash(int row) {
      return hashes[row] ^ Long.MIN_VALUE;
    }

    public Owner owner(int row) {
      return owners.get(ownersPlaces[numbers[row]]);
    }

    /** Its number is also its sequence number. */
    public Listing listing(int row) {
      int number = numbers[row];
      byte[] source = text(row).source();
      return new Listing(
          index.id(), hash(row), Advert.id(number), source, 1, true, number, 1, 1, owner(row));
    }

    public GroupState state() {
      var shares = new TreeMap<Integer, Long>();
      for (int row = 0; row < size(); row++) {
        shares.merge(owner(row).server(), 1L, Long::sum);
      }
      long nextSeqNo = Arrays.stream(numbers).max().orElse(0) + 1L;
      var counters = List.of(new Marks.Counter(index.id(), nextSeqNo));
      return new GroupState(
          LOADED, new Marks(map.version(), counters, 0, 0, 0L), 0, Map.of(index.id(), shares));
    }
  }
}
