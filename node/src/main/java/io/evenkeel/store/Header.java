package io.evenkeel.store;

/**
 * What moves and noops have changed of one version of a listing. It has a small row of its own, so
 * that they need not write the source again. The next write of the id deletes it.
 */
public record Header(long term, long seqNo, Owner owner, Stamps stamps) {
  public static final RowCodec<Header> CODEC = new RowCodec<>(Header.class);

  static Header of(Listing listing) {
    return new Header(listing.term(), listing.seqNo(), listing.owner(), listing.stamps());
  }

  /** A repair can leave the header of another version, or an older one. That changes nothing. */
  public Listing applyTo(Listing listing) {
    boolean fits =
        term == listing.term()
            && seqNo == listing.seqNo()
            && owner.generation() >= listing.owner().generation()
            && !listing.stamps().loggedAfter(stamps);
    return fits ? listing.withOwner(owner).withStamps(stamps) : listing;
  }
}
