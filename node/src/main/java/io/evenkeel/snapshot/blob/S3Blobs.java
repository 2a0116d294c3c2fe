package io.evenkeel.snapshot.blob;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.evenkeel.runtime.ApiException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.IntFunction;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** The objects of a bucket whose keys start with a prefix, which is empty or ends with a slash. */
final class S3Blobs implements Blobs {
  private static final Duration SILENCE = Duration.ofSeconds(15);

  /** The slowest upload that is waited for, which gives a snapshot's file about 80 s. */
  private static final int SLOWEST_BYTES_PER_SECOND = 64 << 10;

  private static final int TRIES = 3;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  /** The SDK's timers. */
  private static final ScheduledThreadPoolExecutor TIMERS =
      new ScheduledThreadPoolExecutor(1, Thread.ofVirtual().name("s3-timeouts").factory());

  static {
    TIMERS.setRemoveOnCancelPolicy(true);
  }

  /**
   * Such a client has no thread or connection of its own, so one that is dropped needs no closing.
   */
  private static final LoadingCache<Storage.S3Account, S3Client> CLIENTS =
      Caffeine.newBuilder().maximumSize(16).executor(Runnable::run).build(S3Blobs::connect);

  private final S3Client client;
  private final String bucket;
  private final String prefix;
  private final IntFunction<Duration> uploadTime;

  S3Blobs(Storage.S3Account account, String bucket, String prefix) {
    this(account, bucket, prefix, bytes -> SILENCE.plusSeconds(bytes / SLOWEST_BYTES_PER_SECOND));
  }

  /** {@code uploadTime} says how long one try may take to send so many bytes. */
  S3Blobs(
      Storage.S3Account account, String bucket, String prefix, IntFunction<Duration> uploadTime) {
    this.uploadTime = uploadTime;
    client = CLIENTS.get(account);
    this.bucket = bucket;
    this.prefix = prefix;
  }

  /** All is stated, so that the SDK heeds no variable or profile, and asks no metadata service. */
  private static S3Client connect(Storage.S3Account account) {
    return S3Client.builder()
        .endpointOverride(URI.create(account.endpoint()))
        .region(Region.of(account.region()))
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(account.accessKey(), account.secretKey())))
        .dualstackEnabled(false)
        .fipsEnabled(false)
        .forcePathStyle(account.pathStyle())
        .defaultsMode(DefaultsMode.STANDARD)
        .overrideConfiguration(
            all ->
                all.defaultProfileFile(ProfileFile.aggregator().build())
                    .scheduledExecutorService(TIMERS)
                    // A listing that is cut short shows only as broken XML.
                    .retryStrategy(
                        retries ->
                            retries
                                .maxAttempts(TRIES)
                                .retryOnExceptionOrCauseInstanceOf(XMLStreamException.class)))
        // Files carry their own checksums, and many S3 servers lack the SDK's newer ones.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .httpClient(UrlConnectionHttpClient.create(new Connections(SILENCE)))
        .build();
  }

  /**
   * A socket's timeout covers only reads, so each try has a limit. The SDK then interrupts the
   * thread and closes the connection. With TLS, closing waits for the blocked write, which only an
   * interrupt of a virtual thread ends.
   */
  @Override
  public void write(String name, byte[] bytes) {
    try {
      CompletableFuture.runAsync(() -> put(name, bytes), Thread::startVirtualThread).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void put(String name, byte[] bytes) {
    try {
      client.putObject(
          put ->
              put.bucket(bucket)
                  .key(prefix + name)
                  .contentMD5(Md5Utils.md5AsBase64(bytes)) // A bucket with Object Lock requires it.
                  .overrideConfiguration(
                      each -> each.apiCallAttemptTimeout(uploadTime.apply(bytes.length))),
          RequestBody.fromBytes(bytes));
    } catch (SdkException | UncheckedIOException e) {
      throw failure("write", name, e);
    }
  }

  @Override
  public byte @Nullable [] read(String name) {
    return get(name, null);
  }

  @Override
  public byte @Nullable [] read(String name, int offset, int length) {
    return get(name, "bytes=" + offset + "-" + (offset + length - 1));
  }

  private byte @Nullable [] get(String name, @Nullable String range) {
    try {
      return client
          .getObjectAsBytes(get -> get.bucket(bucket).key(prefix + name).range(range))
          .asByteArrayUnsafe();
    } catch (NoSuchKeyException _) {
      return null;
    } catch (SdkException | UncheckedIOException e) {
      if (e instanceof S3Exception refusal && refusal.statusCode() == RANGE_NOT_SATISFIABLE) {
        return new byte[0];
      }
      throw failure("read", name, e);
    }
  }

  @Override
  public NavigableMap<String, Long> list(String folder) {
    var sizes = new TreeMap<String, Long>();
    try {
      for (S3Object each :
          client
              .listObjectsV2Paginator(list -> list.bucket(bucket).prefix(prefix + folder))
              .contents()) {
        sizes.put(each.key().substring(prefix.length()), each.size());
      }
    } catch (SdkException | UncheckedIOException e) {
      throw failure("list", folder, e);
    }
    return sizes;
  }

  @Override
  public void delete(String name) {
    try {
      client.deleteObject(delete -> delete.bucket(bucket).key(prefix + name));
    } catch (SdkException | UncheckedIOException e) {
      throw failure("delete", name, e);
    }
  }

  /** Of a refusal it gives only the code, since a server's message may quote the access key. */
  private ApiException failure(String verb, String name, RuntimeException cause) {
    String why =
        cause instanceof S3Exception refusal
            ? refusal.statusCode() + " " + refusal.awsErrorDetails().errorCode()
            : cause.getMessage();
    return Blobs.failure("cannot %s [s3://%s/%s%s]: %s".formatted(verb, bucket, prefix, name, why));
  }
}
