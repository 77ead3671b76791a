package org.nareva.bench.node;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that delays each {@code FileChannel.force}, one at a time, as a slow disk does. A
 * hung disk also blocks each open, read, write, rename and deletion under the data directory.
 */
public final class FsyncAgent implements ClassFileTransformer {
  /** The delay that stands for a hung disk. */
  public static final long HANG_MILLIS = Integer.MAX_VALUE;

  /** The JDK's classes cannot name this one, so they find the hook in a system property. */
  private static final String HOOK_PROPERTY = "nareva.bench.fsyncHook";

  private static final String ACCESS_HOOK_PROPERTY = "nareva.bench.fileAccessHook";
  private static final String CHANNEL_CLASS = "sun.nio.ch.FileChannelImpl";
  private static final Set<String> CHANNEL_METHODS =
      Set.of("read", "write", "transferTo", "transferFrom", "truncate", "map");

  /** The first parameter of each is a path. */
  private static final Set<String> PROVIDER_METHODS =
      Set.of(
          "newByteChannel",
          "newFileChannel",
          "newDirectoryStream",
          "createDirectory",
          "createLink",
          "copy",
          "move",
          "implDelete");

  private volatile @Nullable Path dataDirectory;
  private final ReentrantLock disk = new ReentrantLock(true);
  private volatile long delayMillis;

  private static final FsyncAgent INSTANCE = new FsyncAgent();

  private FsyncAgent() {}

  /** Writes the jar for {@code -javaagent}. The agent's class comes from the class path. */
  public static void writeJar(Path file) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", FsyncAgent.class.getName());
    manifest.getMainAttributes().putValue("Can-Retransform-Classes", "true");
    new JarOutputStream(Files.newOutputStream(file), manifest).close();
  }

  public static void premain(@Nullable String arguments, Instrumentation instrumentation)
      throws ClassNotFoundException, UnmodifiableClassException {
    System.getProperties().put(HOOK_PROPERTY, (Consumer<Object>) _ -> INSTANCE.occupyDisk());
    System.getProperties().put(ACCESS_HOOK_PROPERTY, (Consumer<Object>) INSTANCE::awaitAccess);
    Class<?> channel = Class.forName(CHANNEL_CLASS);
    Class<?> provider = Class.forName("sun.nio.fs.UnixFileSystemProvider");
    instrumentation.addTransformer(INSTANCE, true);
    instrumentation.retransformClasses(channel, provider);
    instrumentation.removeTransformer(INSTANCE);
  }

  static void setDataDirectory(Path directory) {
    INSTANCE.dataDirectory = directory.toAbsolutePath();
  }

  /** Also applies to the fsyncs that are waiting. */
  static void setDelay(long millis) {
    synchronized (INSTANCE) {
      INSTANCE.delayMillis = millis;
      INSTANCE.notifyAll();
    }
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      String name,
      @Nullable Class<?> redefined,
      ProtectionDomain domain,
      byte[] bytes) {
    if (redefined == null) {
      return null;
    }
    Consumer<CodeBuilder> loadChannelPath =
        code -> code.aload(0).getfield(ClassDesc.of(CHANNEL_CLASS), "path", CD_String);
    if (!redefined.getName().equals(CHANNEL_CLASS)) {
      return insertHook(bytes, PROVIDER_METHODS, ACCESS_HOOK_PROPERTY, code -> code.aload(1));
    }
    byte[] withFsyncHook = insertHook(bytes, Set.of("force"), HOOK_PROPERTY, loadChannelPath);
    return insertHook(withFsyncHook, CHANNEL_METHODS, ACCESS_HOOK_PROPERTY, loadChannelPath);
  }

  /** Makes each of {@code methodNames} first pass its path to the hook in {@code property}. */
  private static byte[] insertHook(
      byte[] classBytes, Set<String> methodNames, String property, Consumer<CodeBuilder> loadPath) {
    ClassDesc properties = ClassDesc.of("java.util.Properties");
    ClassDesc consumer = ClassDesc.of("java.util.function.Consumer");
    ClassTransform transform =
        ClassTransform.transformingMethodBodies(
            method -> methodNames.contains(method.methodName().stringValue()),
            new CodeTransform() {
              @Override
              public void atStart(CodeBuilder code) {
                code.invokestatic(
                        ClassDesc.of("java.lang.System"),
                        "getProperties",
                        MethodTypeDesc.of(properties))
                    .ldc(property)
                    .invokevirtual(properties, "get", MethodTypeDesc.of(CD_Object, CD_Object))
                    .checkcast(consumer);
                loadPath.accept(code);
                code.invokeinterface(consumer, "accept", MethodTypeDesc.of(CD_void, CD_Object));
              }

              @Override
              public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
              }
            });
    return ClassFile.of().transformClass(ClassFile.of().parse(classBytes), transform);
  }

  private void awaitAccess(@Nullable Object path) {
    Path directory = dataDirectory;
    if (delayMillis == HANG_MILLIS
        && path != null
        && directory != null
        && Path.of(path.toString()).toAbsolutePath().startsWith(directory)) {
      awaitDelay();
    }
  }

  private void occupyDisk() {
    disk.lock();
    try {
      awaitDelay();
    } finally {
      disk.unlock();
    }
  }

  /** Like a system call that waits for a disk, this ignores interrupts. */
  private synchronized void awaitDelay() {
    long startNanos = System.nanoTime();
    boolean interrupted = false;
    long remainingMillis;
    while ((remainingMillis = delayMillis - (System.nanoTime() - startNanos) / 1_000_000) > 0) {
      try {
        wait(remainingMillis);
      } catch (InterruptedException _) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
