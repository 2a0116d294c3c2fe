package io.evenkeel.index.lucene;

import io.evenkeel.store.Owner;
import java.nio.ByteBuffer;
import org.apache.lucene.util.BytesRef;

/** What decides which searches see a listing. Its bytes start with the group, and sort by it. */
public record Role(int group, Owner owner) {
  private static final int BYTES = 3 * Integer.BYTES + Long.BYTES;

  public static Role of(BytesRef bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes.bytes, bytes.offset, bytes.length);
    return new Role(in.getInt(), new Owner(in.getInt(), in.getInt(), in.getLong()));
  }

  BytesRef bytes() {
    ByteBuffer out = ByteBuffer.allocate(BYTES).putInt(group);
    out.putInt(owner.server()).putInt(owner.previous()).putLong(owner.generation());
    return new BytesRef(out.array());
  }
}
