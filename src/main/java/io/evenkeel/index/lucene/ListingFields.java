package io.evenkeel.index.lucene;

import com.dynatrace.hash4j.hashing.Hashing;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.BytesRef;

/** The Lucene document of a listing: its mapping's fields, and those that the index keeps. */
public final class ListingFields {
  /** Changes whenever documents written before could be misread. Such an index is rebuilt. */
  public static final int FORMAT = 4;

  /** A term and a sorted doc value. */
  public static final String ID = LuceneLayout.ID;

  /** A sorted doc value: the {@link Role} when it was written. */
  public static final String ROLE = "_ek_role";

  public static final String HASH = "_ek_hash";
  public static final String SEQ_NO = "_ek_seq_no";
  public static final String STAMP = "_ek_stamp";

  /** A number that rises with every document added to an index, and so outlasts merges. */
  public static final String SERIAL = "_ek_serial";

  private ListingFields() {}

  /** The document of a listing that is not a tombstone, but for its serial, which can be added. */
  public static List<IndexableField> of(Schema schema, int group, Listing listing) {
    byte[] source = Objects.requireNonNull(listing.source());
    var fields = new ArrayList<IndexableField>(schema.fields(source, listing.mappingVersion()));
    var id = new BytesRef(listing.id());
    fields.add(new StringField(ID, id, Field.Store.NO));
    fields.add(new SortedDocValuesField(ID, id));
    fields.add(new SortedDocValuesField(ROLE, new Role(group, listing.owner()).bytes()));
    fields.add(new NumericDocValuesField(HASH, Hashes.tieBreak(listing.hash())));
    fields.add(new NumericDocValuesField(SEQ_NO, listing.seqNo()));
    fields.add(new NumericDocValuesField(STAMP, stamp(listing)));
    return fields;
  }

  public static Term idTerm(String id) {
    return new Term(ID, id);
  }

  /**
   * Tells whether a document is up to date. It covers the source as well as the sequence number,
   * which a group uses again after its operator has declared the newest copies lost.
   */
  public static long stamp(Listing listing) {
    return Hashing.komihash5_0()
        .hashStream()
        .putByteArray(Objects.requireNonNull(listing.source()))
        .putLong(listing.seqNo())
        .putInt(listing.mappingVersion())
        .putInt(listing.owner().server())
        .putInt(listing.owner().previous())
        .putLong(listing.owner().generation())
        .getAsLong();
  }

  /** Throws unless a document was found to have the fields above. */
  public static void require(boolean present) throws CorruptIndexException {
    if (!present) {
      throw new CorruptIndexException("a listing lacks its identity", "doc values");
    }
  }
}
