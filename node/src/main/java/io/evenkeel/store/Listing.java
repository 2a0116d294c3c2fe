package io.evenkeel.store;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.evenkeel.wire.Since;
import io.evenkeel.wire.Tag;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The newest version of one id.
 *
 * @param hash the id's hash, which picks its group
 * @param json as the client sent it, or null for a tombstone
 * @param external whether the id has ever been given an external version
 * @param seqNo rises with every write to the group. A move does not change it
 * @param term the group's epoch when it was written
 * @param mappingVersion the mapping that the source was checked against
 */
public record Listing(
    long indexId,
    long hash,
    String id,
    @Tag("source") @Nullable Source json,
    long version,
    boolean external,
    long seqNo,
    long term,
    int mappingVersion,
    Owner owner,
    @Since(5) Stamps stamps) {

  public Listing {
    stamps = requireNonNullElse(stamps, Stamps.NONE);
  }

  public Listing(
      long indexId,
      long hash,
      String id,
      byte @Nullable [] source,
      long version,
      boolean external,
      long seqNo,
      long term,
      int mappingVersion,
      Owner owner,
      Stamps stamps) {
    this(
        indexId,
        hash,
        id,
        source == null ? null : new Source(source),
        version,
        external,
        seqNo,
        term,
        mappingVersion,
        owner,
        stamps);
  }

  /** A listing that no leader has logged. */
  public Listing(
      long indexId,
      long hash,
      String id,
      byte @Nullable [] source,
      long version,
      boolean external,
      long seqNo,
      long term,
      int mappingVersion,
      Owner owner) {
    this(
        indexId,
        hash,
        id,
        source,
        version,
        external,
        seqNo,
        term,
        mappingVersion,
        owner,
        Stamps.NONE);
  }

  /** Its JSON, which is decompressed if need be, or null for a tombstone. */
  public byte @Nullable [] source() {
    return json == null ? null : json.bytes();
  }

  /** It decompresses nothing, and is 0 for a tombstone. */
  public int sourceLength() {
    return json == null ? 0 : json.length();
  }

  /** It decompresses nothing unless the lengths are equal. */
  public boolean hasSource(byte @Nullable [] other) {
    return sourceLength() == (other == null ? 0 : other.length) && Arrays.equals(source(), other);
  }

  public ListingId fullId() {
    return new ListingId(indexId, id);
  }

  /** Whether this is a tombstone. */
  public boolean deleted() {
    return json == null;
  }

  /**
   * Whether it is a tombstone that still has an owner. Only those are listed by sequence number.
   */
  public boolean isOwnedTombstone() {
    return deleted() && owner.server() != Owner.NOBODY;
  }

  /** Whether it is that version of its id. */
  public boolean isVersion(long ofTerm, long ofSeqNo) {
    return term == ofTerm && seqNo == ofSeqNo && !deleted();
  }

  /** Roughly its encoded size. */
  public long bytes() {
    return 72L + id.length() + sourceLength();
  }

  /** Roughly the size of its row. */
  long storedBytes() {
    return Entry.bytesWithoutSource(id) + (json == null ? 0 : json.storedLength());
  }

  /** This listing, which must not be a tombstone, with only part of its source. */
  public Listing cutTo(Excerpt excerpt) {
    return withJson(new Source(excerpt.apply(requireNonNull(source()))));
  }

  Listing withJson(Source other) {
    return new Listing(
        indexId, hash, id, other, version, external, seqNo, term, mappingVersion, owner, stamps);
  }

  /** What stands in for this version's deletion, when the real tombstone has been forgotten. */
  Listing asTombstone() {
    return new Listing(
        indexId,
        hash,
        id,
        (Source) null,
        version + 1,
        external,
        seqNo,
        term,
        mappingVersion,
        owner,
        stamps);
  }

  public Listing withOwner(Owner newOwner) {
    return new Listing(
        indexId, hash, id, json, version, external, seqNo, term, mappingVersion, newOwner, stamps);
  }

  public Listing withStamps(Stamps newStamps) {
    return new Listing(
        indexId, hash, id, json, version, external, seqNo, term, mappingVersion, owner, newStamps);
  }
}
