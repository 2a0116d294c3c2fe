package io.evenkeel.index.kernel;

/** A number for each slot, in 4, 8 or 16 bits as the largest needs. One thread sets them. */
record Codes(long[] packed, int log2Bits) {
  static Codes forSlots(int capacity) {
    return new Codes(new long[capacity / 16], 2);
  }

  int get(int slot) {
    return (int) (packed[slot >>> (6 - log2Bits)] >>> (slot << log2Bits)) & mask();
  }

  boolean fits(int code) {
    return code <= mask();
  }

  /** Gives a code that fits to a slot that had none. */
  void set(int slot, int code) {
    packed[slot >>> (6 - log2Bits)] |= (long) code << (slot << log2Bits);
  }

  /** A copy in which that code fits. */
  Codes widenedFor(int code) {
    int log2 = code < 1 << Byte.SIZE ? 3 : 4;
    var wider = new Codes(new long[packed.length << (log2 - log2Bits)], log2);
    for (int slot = 0; slot < capacity(); slot++) {
      wider.set(slot, get(slot));
    }
    return wider;
  }

  int capacity() {
    return packed.length << (6 - log2Bits);
  }

  long bytes() {
    return (long) Long.BYTES * packed.length;
  }

  private int mask() {
    return (1 << (1 << log2Bits)) - 1;
  }
}
