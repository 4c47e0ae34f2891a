#include "base/checksum_kernel.h"

const tfb::ChecksumKernel tfb::kAvx2Kernel = kCompiledKernel;
