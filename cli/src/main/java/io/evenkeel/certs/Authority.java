package io.evenkeel.certs;

import io.evenkeel.runtime.DurableFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Signs a cluster's certificates, with P-256 keys. */
public final class Authority {
  private static final Duration LIFETIME = Duration.ofDays(3650);
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);

  private final Identity self;

  private Authority(Identity self) {
    this.self = self;
  }

  /** A certificate and its key. */
  public record Identity(X509CertificateHolder certificate, PrivateKey key) {
    /** Writes both as PEM, the key as PKCS#8 that only its owner can read. */
    public void write(Path certificateFile, Path keyFile) throws IOException {
      writeKey(keyFile);
      DurableFiles.replace(certificateFile, pem(certificate));
    }

    public void writeKey(Path file) throws IOException {
      Secrets.write(file, pem(new JcaPKCS8Generator(key, null).generate()));
    }

    @Override
    public String toString() {
      return certificate.getSubject().toString();
    }
  }

  public static Authority create(String clusterId) throws IOException, GeneralSecurityException {
    KeyPair keys = newKeys();
    var name = new X500Name("CN=Evenkeel authority " + clusterId + " " + Secrets.randomHex(4));
    X509v3CertificateBuilder draft =
        draft(name, name, keys)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(
                Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
    return new Authority(new Identity(sign(draft, keys.getPrivate()), keys.getPrivate()));
  }

  /** The one of a file's authorities that has that key. */
  public static Authority read(Path certificateFile, Path keyFile)
      throws IOException, GeneralSecurityException {
    PrivateKey key =
        new JcaPEMKeyConverter().getPrivateKey(parse(keyFile, PrivateKeyInfo.class).getFirst());
    for (X509CertificateHolder each : certificates(certificateFile)) {
      var candidate = new Authority(new Identity(each, key));
      if (hasSigned(each, candidate.issueForNodes().certificate())) {
        return candidate;
      }
    }
    throw new IOException(keyFile + " is not the key of any authority in " + certificateFile + ".");
  }

  public static List<X509CertificateHolder> certificates(Path file) throws IOException {
    return parse(file, X509CertificateHolder.class);
  }

  /** Writes the file that nodes and clients trust. */
  public static void writeTrusted(Path file, List<Authority> all) throws IOException {
    var text = new StringBuilder();
    for (Authority each : all) {
      text.append(pem(each.self.certificate()));
    }
    DurableFiles.replace(file, text.toString());
  }

  /** The host names and IP addresses of the first certificate in a PEM file. */
  public static List<String> hostsOf(Path file) throws IOException, GeneralSecurityException {
    return new JcaX509CertificateConverter()
        .getCertificate(certificates(file).getFirst()).getSubjectAlternativeNames().stream()
            .map(name -> String.valueOf(name.get(1)))
            .toList();
  }

  public Identity identity() {
    return self;
  }

  /** Whether any authority in one PEM file signed the first certificate in another. */
  public static boolean anyHasSigned(Path authorities, Path file)
      throws IOException, GeneralSecurityException {
    boolean any = false;
    for (X509CertificateHolder each : certificates(authorities)) {
      any |= hasSigned(each, certificates(file).getFirst());
    }
    return any;
  }

  public boolean hasSigned(Path file) throws IOException, GeneralSecurityException {
    return hasSigned(self.certificate(), certificates(file).getFirst());
  }

  private static boolean hasSigned(
      X509CertificateHolder authority, X509CertificateHolder certificate)
      throws GeneralSecurityException {
    var converter = new JcaX509CertificateConverter();
    PublicKey key = converter.getCertificate(authority).getPublicKey();
    X509Certificate issued = converter.getCertificate(certificate);
    try {
      issued.verify(key);
      return true;
    } catch (SignatureException | InvalidKeyException anothersSignature) {
      return false;
    }
  }

  /** A certificate for both ends of a connection between nodes. */
  public Identity issueForNodes() throws IOException, GeneralSecurityException {
    return issue(
        "node",
        List.of("node.evenkeel.invalid"),
        KeyPurposeId.id_kp_serverAuth,
        KeyPurposeId.id_kp_clientAuth);
  }

  /** A certificate for HTTPS at these host names or IP addresses. It cannot join the cluster. */
  public Identity issueForHttps(Collection<String> hosts)
      throws IOException, GeneralSecurityException {
    return issue("router", hosts, KeyPurposeId.id_kp_serverAuth);
  }

  private Identity issue(String role, Collection<String> hosts, KeyPurposeId... purposes)
      throws IOException, GeneralSecurityException {
    KeyPair keys = newKeys();
    var names = new GeneralNames(hosts.stream().map(Authority::nameOf).toArray(GeneralName[]::new));
    var issuer =
        new JcaX509ExtensionUtils()
            .createAuthorityKeyIdentifier(self.certificate().getSubjectPublicKeyInfo());
    X509v3CertificateBuilder draft =
        draft(self.certificate().getSubject(), new X500Name("CN=Evenkeel " + role), keys)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.authorityKeyIdentifier, false, issuer)
            .addExtension(Extension.subjectAlternativeName, false, names);
    return new Identity(sign(draft, self.key()), keys.getPrivate());
  }

  private static GeneralName nameOf(String host) {
    if (IPAddress.isValid(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    if (!host.matches("(\\*\\.)?[A-Za-z0-9]([A-Za-z0-9.-]*[A-Za-z0-9])?")) {
      throw new IllegalArgumentException("'" + host + "' is not a host name or an IP address.");
    }
    return new GeneralName(GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, KeyPair keys)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(Secrets.randomHex(16), 16),
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(LIFETIME)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException {
    try {
      return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e.getMessage(), e);
    }
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  private static String pem(Object value) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    return text.toString();
  }

  /** The file's values, for as long as they are of that type. There is one at least. */
  private static <T> List<T> parse(Path file, Class<T> type) throws IOException {
    var values = new ArrayList<T>();
    try (var parser = new PEMParser(Files.newBufferedReader(file))) {
      for (Object value = parser.readObject();
          type.isInstance(value);
          value = parser.readObject()) {
        values.add(type.cast(value));
      }
    }
    if (values.isEmpty()) {
      throw new IOException(file + " is not the PEM file that 'evenkeel init' wrote.");
    }
    return values;
  }
}
