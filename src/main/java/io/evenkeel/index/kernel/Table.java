package io.evenkeel.index.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.index.lucene.Role;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** What a hit says of each slot's listing. One thread adds rows, while others read earlier ones. */
final class Table {
  // A row is four adjacent longs, so that a hit costs one cache miss and its id another.
  private static final int ROW = 4;
  private static final int HASH = 0;
  private static final int SEQ_NO = 1;
  private static final int ID = 2; // Its offset in the high half, and its length in the low.
  private static final int SERIAL = 3;

  private final long number;
  private final int capacity;
  private final Lexicons lexicons;
  private final long[] rows;
  private final byte[] hashHeads;
  private final long[] ownerBits;
  private final long[] lowestHashes;
  private final SlotIndex byHash;
  private final SlotIndex bySerial;
  private final Map<Role, Integer> roleNumbers = new HashMap<>();
  private volatile Role[] roles = new Role[0];
  private volatile byte[] ids = new byte[0];
  private int idsEnd;
  private int[] roleOfSlot;
  private boolean rolesShared;

  /** {@code number} is one more than that of the table before it. */
  Table(long number, int capacity, Lexicons lexicons) {
    this.lexicons = lexicons;
    this.number = number;
    this.capacity = Words.toHold(capacity) * Long.SIZE;
    this.rows = new long[this.capacity * ROW];
    this.roleOfSlot = new int[this.capacity];
    this.hashHeads = new byte[this.capacity];
    this.ownerBits = new long[Words.toHold(capacity)];
    this.lowestHashes = new long[ownerBits.length];
    Arrays.fill(lowestHashes, Long.MAX_VALUE);
    this.byHash = new SlotIndex(this.capacity);
    this.bySerial = new SlotIndex(this.capacity);
  }

  Lexicons lexicons() {
    return lexicons;
  }

  long number() {
    return number;
  }

  /** The most slots, which is a whole number of words. */
  int capacity() {
    return capacity;
  }

  int words() {
    return capacity / Long.SIZE;
  }

  long hash(int slot) {
    return rows[slot * ROW + HASH];
  }

  /** The top byte of the slot's hash, in place. It settles most ties, and is likelier cached. */
  long hashHead(int slot) {
    return (long) hashHeads[slot] << 56;
  }

  /** The order of two listings that tie on every sort key. */
  int compareIds(int slot, int other) {
    int order = Long.compare(hash(slot), hash(other));
    return order != 0 ? order : id(slot).compareTo(id(other));
  }

  long lowestHash(int word) {
    return lowestHashes[word];
  }

  long seqNo(int slot) {
    return rows[slot * ROW + SEQ_NO];
  }

  long serial(int slot) {
    return rows[slot * ROW + SERIAL];
  }

  /** Compares two listings' ids as text. */
  int compareIdText(int slot, int other) {
    return compareIdText(slot, ids, idOffset(other), idLength(other));
  }

  int compareIdText(int slot, byte[] utf8, int offset, int length) {
    int start = idOffset(slot);
    return Arrays.compareUnsigned(
        ids, start, start + idLength(slot), utf8, offset, offset + length);
  }

  String id(int slot) {
    return new String(ids, idOffset(slot), idLength(slot), UTF_8);
  }

  private int idOffset(int slot) {
    return (int) (rows[slot * ROW + ID] >>> 32);
  }

  private int idLength(int slot) {
    return (int) rows[slot * ROW + ID];
  }

  String[] ids(int[] slots) {
    // Reading a byte of each first lets their cache misses overlap.
    byte[] all = ids;
    byte[] firstBytes = new byte[slots.length];
    for (int i = 0; i < slots.length; i++) {
      firstBytes[i] = all[idOffset(slots[i])];
    }
    var found = new String[slots.length];
    for (int i = 0; i < slots.length; i++) {
      found[i] = id(slots[i]);
    }
    return found;
  }

  /** For the writing thread. */
  int slotOfSerial(long serial) {
    return bySerial.find(serial, slot -> serial(slot) == serial);
  }

  /** The slot with that id among the live ones. No other row is read, as it may be half written. */
  int slotOfId(String id, IntPredicate live) {
    return byHash.find(
        Hashes.tieBreak(Hashes.of(id)), slot -> live.test(slot) && id(slot).equals(id));
  }

  /** The servers that a word's listings have or had, each as the bit of its id modulo 64. */
  long ownerBits(int word) {
    return ownerBits[word];
  }

  /** For the writing thread: the number of each slot's role. Those so far will not change in it. */
  int[] roleNumbers() {
    rolesShared = true;
    return roleOfSlot;
  }

  /** Gives a slot another role in the editions to come, and says whether it is another. */
  boolean reassign(int slot, int roleNumber) {
    if (roleOfSlot[slot] == roleNumber) {
      return false;
    }
    if (rolesShared) {
      roleOfSlot = roleOfSlot.clone();
      rolesShared = false;
    }
    setRole(slot, roleNumber);
    return true;
  }

  private void setRole(int slot, int roleNumber) {
    roleOfSlot[slot] = roleNumber;
    Owner owner = role(roleNumber).owner();
    ownerBits[slot >>> 6] |= 1L << owner.server() | 1L << owner.previous();
  }

  Role role(int roleNumber) {
    return roles[roleNumber];
  }

  /** For the writing thread. */
  int roleCount() {
    return roleNumbers.size();
  }

  int numberOf(Role role) {
    return roleNumbers.computeIfAbsent(role, this::addRole);
  }

  private int addRole(Role role) {
    int next = roleNumbers.size();
    Role[] grown = next < roles.length ? roles : Arrays.copyOf(roles, 2 * next + 8);
    grown[next] = role;
    roles = grown;
    return next;
  }

  void setRow(int slot, long serial, long hash, long seqNo, int roleNumber) {
    rows[slot * ROW + SERIAL] = serial;
    rows[slot * ROW + HASH] = hash;
    rows[slot * ROW + SEQ_NO] = seqNo;
    hashHeads[slot] = (byte) (hash >> 56);
    setRole(slot, roleNumber);
    lowestHashes[slot >>> 6] = Math.min(lowestHashes[slot >>> 6], hash);
    byHash.add(hash, slot);
    bySerial.add(serial, slot);
  }

  void setId(int slot, BytesRef id) {
    byte[] grown = ArrayUtil.grow(ids, idsEnd + id.length + 1);
    System.arraycopy(id.bytes, id.offset, grown, idsEnd, id.length);
    ids = grown;
    rows[slot * ROW + ID] = (long) idsEnd << 32 | id.length;
    idsEnd += id.length;
  }
}
